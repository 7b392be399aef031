"""A match service on redis-py. ../README.md says what it does."""

import functools
import os
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from redis import Redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

CONNECTION = dict(
    # A frozen master closes nothing, so only a timeout can tell.
    socket_timeout=0.25,
    socket_connect_timeout=0.25,
    # The library's own retries back off for up to a second. `retry` below does not.
    retry=Retry(NoBackoff(), 0),
)
SETTINGS = dict(CONNECTION, topology_refresh_min_interval=0.05)


class Service:
    def __init__(self, cluster):
        self.cluster = cluster

    def login(self, match, player, token, seconds):
        self.write("SET", key(match, player, "session"), token, "EX", int(seconds))
        return "ok"

    def session(self, match, player):
        return retry(lambda: self.cluster.get(key(match, player, "session"))) or "none"

    def reward(self, match, player, coins):
        return self.write("INCRBY", key(match, player, "coins"), coins)

    def grant(self, match, player, item):
        return self.write("HINCRBY", key(match, player, "items"), item, 1)

    def inventory(self, match, player):
        items = retry(lambda: self.cluster.hgetall(key(match, player, "items")))
        return " ".join(f"{item}={count}" for item, count in sorted(items.items()))

    def trade(self, match, seller, buyer, item, price):
        while True:
            # A failed WATCH is saved like any other reply, so the next round needs a new name.
            name = once()
            replies = retry(lambda: self.try_trade(name, match, seller, buyer, item, int(price)))
            if replies is not None:
                return "refused" if len(replies) == 1 else f"sold {replies[0]}"

    def try_trade(self, name, match, seller, buyer, item, price):
        stock, purse = key(match, seller, "items"), key(match, buyer, "coins")
        self.cluster.exists(stock)  # After a failover, this brings the map up to date.
        owner = self.cluster.get_node_from_key(stock)
        with pool_for_transactions(owner.host, owner.port).client() as node:
            try:
                node.execute_command("WATCH", stock, purse)
                is_fair = int(node.hget(stock, item) or 0) > 0 and int(node.get(purse) or 0) >= price
                node.execute_command("MULTI")
                if is_fair:
                    node.hincrby(stock, item, -1)
                    node.hincrby(key(match, buyer, "items"), item, 1)
                    node.decrby(purse, price)
                    node.incrby(key(match, seller, "coins"), price)
                else:
                    # The item may be gone because an earlier attempt sold it. Only ONCE knows.
                    node.hlen(stock)
                return node.execute_command(*name, "EXEC")
            except RedisError:
                node.connection.disconnect()  # Or it would go back to the pool in mid-transaction.
                raise

    def write(self, *command):
        name = once()
        return retry(lambda: self.cluster.execute_command(*name, *command))


@functools.cache
def pool_for_transactions(host: str, port: int) -> Redis:
    """When a node leaves the map, the cluster's own pools silently reconnect, and so forget WATCH and MULTI."""
    return Redis(host, port, decode_responses=True, **CONNECTION)


def key(match, player, what):
    """The braces put all of a match's keys in one slot."""
    return f"{{{match}}}:{player}:{what}"


def once():
    """Names a write. However often it is sent under this name, it runs once."""
    return ["ONCE", uuid.uuid4().hex, 1, 0, time.time_ns() // 1_000_000]


def retry(attempt):
    deadline = time.monotonic() + 30
    while True:
        try:
            return attempt()
        except (RedisError, RedisClusterException):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.025)


def main():
    seeds = [ClusterNode(*address.split(":")) for address in sys.argv[1:]]
    settings = {} if os.getenv("LIBRARY_DEFAULTS") else SETTINGS
    service = Service(retry(lambda: RedisCluster(startup_nodes=seeds, decode_responses=True, **settings)))

    def answer(tag, request, *arguments):
        try:
            result = getattr(service, request)(*arguments)
        except Exception as error:
            result = f"error {error!r}"
        os.write(sys.stdout.fileno(), f"{tag} {result}\n".encode())

    with ThreadPoolExecutor(64) as threads:
        for line in sys.stdin:
            threads.submit(answer, *line.split())


if __name__ == "__main__":
    main()
