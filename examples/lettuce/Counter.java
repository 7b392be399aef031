import io.lettuce.core.RedisClient;
import io.lettuce.core.api.sync.RedisCommands;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/** On Enter, counts through the proxy, untuned. Arguments: port, seconds, and a key for each caller. */
public class Counter {
    public static void main(String[] args) throws Exception {
        var client = RedisClient.create("redis://127.0.0.1:" + args[0]);
        var redis = client.connect().sync();
        redis.ping();
        System.out.println("ready");
        System.in.read();
        long end = System.nanoTime() + (long) (Double.parseDouble(args[1]) * 1e9);

        var callers = new ArrayList<Callable<String>>();
        Arrays.stream(args).skip(2).forEach(key -> callers.add(() -> count(redis, key, end)));
        var threads = Executors.newCachedThreadPool();
        try {
            for (var line : threads.invokeAll(callers)) {
                System.out.println(line.get());
            }
        } finally {
            threads.shutdown();
            client.shutdown();
        }
    }

    static String count(RedisCommands<String, String> redis, String key, long end) {
        long calls = 0, longest = 0;
        for (long began; (began = System.nanoTime()) - end < 0; calls++) {
            redis.incr(key);
            longest = Math.max(longest, System.nanoTime() - began);
        }
        return key + " " + calls + " " + longest / 1e6;
    }
}
