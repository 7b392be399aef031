// On Enter, counts through the proxy, untuned. Arguments: port, seconds, and a key for each caller.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]})
	length, err := time.ParseDuration(os.Args[2] + "s")
	check(err)
	check(client.Ping(ctx).Err())
	fmt.Println("ready")
	fmt.Scanln()
	end := time.Now().Add(length)

	var callers sync.WaitGroup
	for _, key := range os.Args[3:] {
		callers.Go(func() {
			calls, longest := 0, time.Duration(0)
			for began := time.Now(); began.Before(end); began = time.Now() {
				check(client.Incr(ctx, key).Err())
				calls, longest = calls+1, max(longest, time.Since(began))
			}
			fmt.Printf("%s %d %.1f\n", key, calls, longest.Seconds()*1000)
		})
	}
	callers.Wait()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
