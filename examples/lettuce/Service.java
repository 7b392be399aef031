// A match service on Lettuce. ../README.md says what it does.

import static java.time.Duration.ofMillis;

import io.lettuce.core.*;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.*;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.*;
import io.lettuce.core.protocol.*;
import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Supplier;
import java.util.stream.Collectors;

public class Service {
    /** A frozen master closes nothing, so only a timeout can tell. */
    static final Duration TIMEOUT = ofMillis(250);

    static final ClusterClientOptions SETTINGS = ClusterClientOptions.builder()
            .socketOptions(SocketOptions.builder().connectTimeout(TIMEOUT).build())
            // A timeout does not make the library read the map again.
            .topologyRefreshOptions(ClusterTopologyRefreshOptions.builder()
                    .enablePeriodicRefresh(ofMillis(200))
                    // Or it asks every node for the map, and not only those that it was given.
                    .dynamicRefreshSources(false)
                    .build())
            .disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
            .build();

    static final StringCodec UTF8 = StringCodec.UTF8;
    static final Word ONCE = new Word("ONCE");
    /** After MULTI in capitals, Lettuce would hold back every reply until a plain EXEC. */
    static final Word MULTI = new Word("multi");

    final RedisClusterClient client;
    final RedisAdvancedClusterCommands<String, String> cluster;
    /** WATCH belongs to a connection. So it cannot use the shared one, or one that reconnects unnoticed. */
    final RedisClient traders;
    final Duration timeout;

    Service(List<RedisURI> seeds) throws InterruptedException {
        boolean isTuned = System.getenv("LIBRARY_DEFAULTS") == null;
        timeout = isTuned ? TIMEOUT : RedisURI.DEFAULT_TIMEOUT_DURATION;
        seeds.forEach(seed -> seed.setTimeout(timeout));
        client = RedisClusterClient.create(seeds);
        if (isTuned) client.setOptions(SETTINGS);
        cluster = retry(client::connect).sync();
        traders = RedisClient.create(client.getResources());
        var socket = client.getOptions().getSocketOptions();
        traders.setOptions(ClientOptions.builder().socketOptions(socket).autoReconnect(false).build());
    }

    String login(String match, String player, String token, long seconds) throws InterruptedException {
        var args = once().args().add("SET").addKey(key(match, player, "session")).add(token).add("EX").add(seconds);
        retry(() -> cluster.dispatch(ONCE, new StatusOutput<>(UTF8), args));
        return "ok";
    }

    String session(String match, String player) throws InterruptedException {
        return Objects.requireNonNullElse(retry(() -> cluster.get(key(match, player, "session"))), "none");
    }

    long reward(String match, String player, long coins) throws InterruptedException {
        return write(once().args().add("INCRBY").addKey(key(match, player, "coins")).add(coins));
    }

    long grant(String match, String player, String item) throws InterruptedException {
        return write(once().args().add("HINCRBY").addKey(key(match, player, "items")).add(item).add(1));
    }

    String inventory(String match, String player) throws InterruptedException {
        var items = new TreeMap<>(retry(() -> cluster.hgetall(key(match, player, "items"))));
        return items.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "));
    }

    String trade(String match, String seller, String buyer, String item, long price) throws InterruptedException {
        while (true) {
            // A failed WATCH is saved like any other reply, so the next round needs a new name.
            var name = once();
            var replies = retry(() -> tryTrade(name, match, seller, buyer, item, price));
            if (!replies.isEmpty() && replies.get(0) != null) {
                return replies.size() == 1 ? "refused" : "sold " + replies.get(0);
            }
        }
    }

    List<Object> tryTrade(Name name, String match, String seller, String buyer, String item, long price) {
        String stock = key(match, seller, "items"), purse = key(match, buyer, "coins");
        var owner = client.getPartitions().getMasterBySlot(SlotHash.getSlot(stock));
        // The map's addresses do not inherit the timeout, and would wait a minute for a frozen master.
        var address = RedisURI.builder(owner.getUri()).withTimeout(timeout).build();
        try (var connection = traders.connect(address)) {
            var node = connection.sync();
            node.watch(stock, purse);
            boolean isFair = number(node.hget(stock, item)) > 0 && number(node.get(purse)) >= price;
            node.dispatch(MULTI, new StatusOutput<>(UTF8));
            if (isFair) {
                queue(node, CommandType.HINCRBY, stock, item, "-1");
                queue(node, CommandType.HINCRBY, key(match, buyer, "items"), item, "1");
                queue(node, CommandType.DECRBY, purse, "" + price);
                queue(node, CommandType.INCRBY, key(match, seller, "coins"), "" + price);
            } else {
                // The item may be gone because an earlier attempt sold it. Only ONCE knows.
                queue(node, CommandType.HLEN, stock);
            }
            return node.dispatch(ONCE, new ArrayOutput<>(UTF8), name.args().add("EXEC"));
        }
    }

    long write(CommandArgs<String, String> args) throws InterruptedException {
        return retry(() -> cluster.dispatch(ONCE, new IntegerOutput<>(UTF8), args));
    }

    static void queue(RedisCommands<String, String> node, CommandType type, String... args) {
        node.dispatch(type, new StatusOutput<>(UTF8), new CommandArgs<>(UTF8).addValues(args));
    }

    /** The braces put all of a match's keys in one slot. */
    static String key(String match, String player, String what) {
        return "{" + match + "}:" + player + ":" + what;
    }

    static long number(String value) {
        return value == null ? 0 : Long.parseLong(value);
    }

    /** Names a write. However often it is sent under this name, it runs once. */
    static Name once() {
        return new Name(UUID.randomUUID().toString(), System.currentTimeMillis());
    }

    static <T> T retry(Supplier<T> attempt) throws InterruptedException {
        long began = System.nanoTime();
        while (true) {
            try {
                return attempt.get();
            } catch (RedisException error) {
                if (System.nanoTime() - began > TimeUnit.SECONDS.toNanos(30)) throw error;
                Thread.sleep(25);
            }
        }
    }

    record Name(String id, long sentMs) {
        CommandArgs<String, String> args() {
            return new CommandArgs<>(UTF8).add(id).add(1).add(0).add(sentMs);
        }
    }

    record Word(String text) implements ProtocolKeyword {
        public byte[] getBytes() {
            return text.getBytes();
        }

        public String toString() {
            return text;
        }
    }

    Object answer(String[] w) {
        try {
            return switch (w[1]) {
                case "login" -> login(w[2], w[3], w[4], number(w[5]));
                case "session" -> session(w[2], w[3]);
                case "reward" -> reward(w[2], w[3], number(w[4]));
                case "grant" -> grant(w[2], w[3], w[4]);
                case "inventory" -> inventory(w[2], w[3]);
                case "trade" -> trade(w[2], w[3], w[4], w[5], number(w[6]));
                default -> "error no such request";
            };
        } catch (Exception error) {
            return "error " + error;
        }
    }

    public static void main(String[] addresses) throws InterruptedException {
        var service = new Service(Arrays.stream(addresses).map(it -> RedisURI.create("redis://" + it)).toList());
        var threads = Executors.newCachedThreadPool();
        new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> line.split(" "))
                .forEach(words -> threads.execute(() -> System.out.println(words[0] + " " + service.answer(words))));
        threads.shutdown();
        threads.awaitTermination(1, TimeUnit.MINUTES);
        service.client.shutdown();
    }
}
