package pay.tessaly.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import pay.tessaly.cli.local.Child;
import pay.tessaly.cli.local.LocalCluster;

/** What is wrong with a slow node. Each is done from outside its process. */
sealed interface Slowdown {
    /** Follows the node's name in the run's events. */
    String describe();

    /** Keeps the node slow, and returns when it is well again. */
    void play(LocalCluster cluster, int node, RunClock clock, double untilS) throws IOException, InterruptedException;

    /** Returns the variables that the node must be started with. */
    default Map<String, String> install(Path folder) throws IOException {
        return Map.of();
    }

    /** All that it sends to other nodes is late. */
    record Network(Duration delay) implements Slowdown {
        @Override
        public String describe() {
            return "sends " + delay.toMillis() + " ms late";
        }

        @Override
        public void play(LocalCluster cluster, int node, RunClock clock, double untilS) throws InterruptedException {
            addDelay(cluster, node, delay);
            clock.sleepUntil(untilS);
            addDelay(cluster, node, delay.negated());
        }

        private static void addDelay(LocalCluster cluster, int node, Duration delay) {
            for (int target = 0; target < cluster.nodes().size(); target++) {
                if (target != node) {
                    cluster.relays().addDelay(node, target, delay);
                }
            }
        }
    }

    record Disk(Duration delay) implements Slowdown {
        @Override
        public String describe() {
            return "syncs " + delay.toMillis() + " ms slower";
        }

        @Override
        public Map<String, String> install(Path folder) throws IOException {
            return new SlowDisk(folder).install(delay);
        }

        @Override
        public void play(LocalCluster cluster, int node, RunClock clock, double untilS)
                throws IOException, InterruptedException {
            SlowDisk disk = new SlowDisk(cluster.folder());
            disk.begin();
            try {
                clock.sleepUntil(untilS);
            } finally {
                disk.end();
            }
        }
    }

    /** It runs for only a share of each period, as under a container's CPU limit. */
    record Cpu(int percent) implements Slowdown {
        private static final Duration PERIOD = Duration.ofMillis(100);

        @Override
        public String describe() {
            return "runs " + percent + "% of the time";
        }

        @Override
        public void play(LocalCluster cluster, int node, RunClock clock, double untilS) throws InterruptedException {
            Child process = cluster.nodes().get(node).process();
            Duration running = PERIOD.multipliedBy(percent).dividedBy(100);
            while (clock.seconds() < untilS) {
                process.pauseSoon();
                try {
                    Thread.sleep(PERIOD.minus(running));
                } finally {
                    process.resume();
                }
                Thread.sleep(running);
            }
        }
    }
}
