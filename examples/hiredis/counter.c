/* On Enter, counts through the proxy, untuned. Arguments: port, seconds, and a key for each caller. */

#include <hiredis/hiredis.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static int port;
static double end_ms;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void *count(void *key) {
    redisContext *redis = redisConnect("127.0.0.1", port);
    long calls = 0;
    double longest_ms = 0;
    for (double began; (began = now_ms()) < end_ms; calls++) {
        redisReply *reply = redisCommand(redis, "INCR %s", (char *)key);
        if (!reply || reply->type != REDIS_REPLY_INTEGER) {
            fprintf(stderr, "%s\n", reply ? reply->str : redis->errstr);
            exit(1);
        }
        freeReplyObject(reply);
        double waited_ms = now_ms() - began;
        longest_ms = waited_ms > longest_ms ? waited_ms : longest_ms;
    }
    printf("%s %ld %.1f\n", (char *)key, calls, longest_ms);
    redisFree(redis);
    return NULL;
}

int main(int argc, char **argv) {
    port = atoi(argv[1]);
    puts("ready");
    fflush(stdout);
    getchar();
    end_ms = now_ms() + atof(argv[2]) * 1e3;
    pthread_t callers[argc];
    for (int i = 3; i < argc; i++) pthread_create(&callers[i], NULL, count, argv[i]);
    for (int i = 3; i < argc; i++) pthread_join(callers[i], NULL);
}
