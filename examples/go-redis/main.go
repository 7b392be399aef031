// A match service on go-redis. ../README.md says what it does.
package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

var settings = redis.ClusterOptions{
	// A frozen master closes nothing, so only a timeout can tell.
	ReadTimeout: 250 * time.Millisecond,
	DialTimeout: 250 * time.Millisecond,
	// A timeout does not make the library read the map again. Only its age does.
	ClusterStateReloadInterval: 200 * time.Millisecond,
	// The library's own retries stay with the dead node. retry, below, starts from the map.
	DialerRetries:   1,
	MaxRedirects:    1,
	MaxRetryBackoff: 25 * time.Millisecond,
}

var ctx = context.Background()

type service struct{ cluster *redis.ClusterClient }

func (s service) login(match, player, token string, seconds int) (string, error) {
	_, err := s.write("SET", key(match, player, "session"), token, "EX", seconds)
	return "ok", err
}

func (s service) session(match, player string) (string, error) {
	return retry(func() (string, error) {
		token, err := s.cluster.Get(ctx, key(match, player, "session")).Result()
		if err == redis.Nil {
			return "none", nil
		}
		return token, err
	})
}

func (s service) reward(match, player string, coins int) (any, error) {
	return s.write("INCRBY", key(match, player, "coins"), coins)
}

func (s service) grant(match, player, item string) (any, error) {
	return s.write("HINCRBY", key(match, player, "items"), item, 1)
}

func (s service) inventory(match, player string) (string, error) {
	items, err := retry(func() (map[string]string, error) {
		return s.cluster.HGetAll(ctx, key(match, player, "items")).Result()
	})
	var list []string
	for _, item := range slices.Sorted(maps.Keys(items)) {
		list = append(list, item+"="+items[item])
	}
	return strings.Join(list, " "), err
}

func (s service) trade(match, seller, buyer, item string, price int) (string, error) {
	for {
		// A failed WATCH is saved like any other reply, so the next round needs a new name.
		name := once()
		replies, err := retry(func() ([]any, error) { return s.tryTrade(name, match, seller, buyer, item, price) })
		switch {
		case err != nil:
			return "", err
		case len(replies) == 1:
			return "refused", nil
		case len(replies) > 1:
			return fmt.Sprint("sold ", replies[0]), nil
		}
	}
}

func (s service) tryTrade(name []any, match, seller, buyer, item string, price int) (replies []any, err error) {
	stock, purse := key(match, seller, "items"), key(match, buyer, "coins")
	err = s.watch(func(tx *redis.Tx) error {
		count, countErr := tx.HGet(ctx, stock, item).Int()
		coins, coinsErr := tx.Get(ctx, purse).Int()
		if err := errors.Join(unlessNil(countErr), unlessNil(coinsErr)); err != nil {
			return err
		}
		// TxPipeline would end in a plain EXEC.
		pipe := tx.Pipeline()
		pipe.Do(ctx, "MULTI")
		if count > 0 && coins >= price {
			pipe.Do(ctx, "HINCRBY", stock, item, -1)
			pipe.Do(ctx, "HINCRBY", key(match, buyer, "items"), item, 1)
			pipe.Do(ctx, "DECRBY", purse, price)
			pipe.Do(ctx, "INCRBY", key(match, seller, "coins"), price)
		} else {
			// The item may be gone because an earlier attempt sold it. Only ONCE knows.
			pipe.Do(ctx, "HLEN", stock)
		}
		exec := pipe.Do(ctx, slices.Concat(name, []any{"EXEC"})...)
		_, err := pipe.Exec(ctx)
		replies, _ = exec.Slice()
		return unlessNil(err)
	}, stock, purse)
	return replies, err
}

// watch stands in for Watch, which reports success when its last attempt has been redirected. Only a node of
// release 0.5.0 does that to it, or one that is not told the name of the library.
func (s service) watch(transact func(*redis.Tx) error, keys ...string) error {
	outcome := errors.New("the transaction was redirected")
	err := s.cluster.Watch(ctx, func(tx *redis.Tx) error {
		outcome = transact(tx)
		return outcome
	}, keys...)
	return cmp.Or(err, outcome)
}

func (s service) write(command ...any) (any, error) {
	name := once()
	return retry(func() (any, error) {
		wrapped := redis.NewCmd(ctx, slices.Concat(name, command)...)
		wrapped.SetFirstKeyPos(int8(len(name) + 1))
		_ = s.cluster.Process(ctx, wrapped)
		return wrapped.Result()
	})
}

// The braces put all of a match's keys in one slot.
func key(match, player, what string) string {
	return "{" + match + "}:" + player + ":" + what
}

// once names a write. However often it is sent under this name, it runs once.
func once() []any {
	return []any{"ONCE", rand.Text(), 1, 0, time.Now().UnixMilli()}
}

func retry[T any](attempt func() (T, error)) (T, error) {
	deadline := time.Now().Add(30 * time.Second)
	for {
		result, err := attempt()
		if err == nil || time.Now().After(deadline) {
			return result, err
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func unlessNil(err error) error {
	if err == redis.Nil {
		return nil
	}
	return err
}

func (s service) answer(request string, a []string) (any, error) {
	number, _ := strconv.Atoi(a[len(a)-1])
	switch request {
	case "login":
		return s.login(a[0], a[1], a[2], number)
	case "session":
		return s.session(a[0], a[1])
	case "reward":
		return s.reward(a[0], a[1], number)
	case "grant":
		return s.grant(a[0], a[1], a[2])
	case "inventory":
		return s.inventory(a[0], a[1])
	case "trade":
		return s.trade(a[0], a[1], a[2], a[3], number)
	}
	return nil, errors.New("no such request")
}

func main() {
	if os.Getenv("LIBRARY_DEFAULTS") != "" {
		settings = redis.ClusterOptions{}
	}
	settings.Addrs = os.Args[1:]
	s := service{redis.NewClusterClient(&settings)}
	var requests sync.WaitGroup
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		if len(words) < 4 {
			fmt.Fprintln(os.Stderr, "a line is a tag, a request, a match and a player at least")
			continue
		}
		requests.Go(func() {
			result, err := s.answer(words[1], words[2:])
			if err != nil {
				result = fmt.Sprintf("error %q", err)
			}
			fmt.Println(words[0], result)
		})
	}
	requests.Wait()
}
