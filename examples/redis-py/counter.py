"""On Enter, counts through the proxy, untuned. Arguments: port, seconds, and a key for each caller."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis

port, seconds, *keys = sys.argv[1:]
client = redis.Redis(port=int(port))
client.ping()
input("ready\n")
end = time.monotonic() + float(seconds)


def count(key):
    calls, longest = 0, 0
    while (began := time.monotonic()) < end:
        client.incr(key)
        calls, longest = calls + 1, max(longest, time.monotonic() - began)
    return f"{key} {calls} {longest * 1000:.1f}"


with ThreadPoolExecutor(len(keys)) as callers:
    print(*callers.map(count, keys), sep="\n")
