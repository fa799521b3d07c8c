package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.io.BucketStore;

/** A real S3 server as the archive's store. {@link TakeOverIT} runs a cluster on one. */
class BucketIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aBucketKeepsTheContractOfAStore() throws Exception {
        ObjectStore store;
        try (Seaweed server = new Seaweed(folder)) {
            store = new BucketStore(server.url("pay/eu"), Seaweed.CREDENTIALS);
            writesListsAndDeletes(store);
            listsMoreThanAPage(store);
            givesANameToOneRacer(store);

            String url = server.url("pay/eu");
            assertFails(new BucketStore(url, Map.of()), "TPAY_S3_ACCESS_KEY_ID isn't set");
            assertFails(
                    new BucketStore(
                            url, Map.of(BucketStore.KEY_ID_VARIABLE, "dummy", BucketStore.SECRET_VARIABLE, "wrong")),
                    "403 SignatureDoesNotMatch");
            assertFails(new BucketStore(url.replace("//tpay", "//absent"), Seaweed.CREDENTIALS), "404 NoSuchBucket");
        }
        assertFails(store, "Unable to execute HTTP request");
    }

    private static void writesListsAndDeletes(ObjectStore store) {
        byte[] large = new byte[5 << 20];
        new Random(1).nextBytes(large);
        store.put("log/a/1", new byte[1]).join();
        store.put("log/a-b", new byte[1]).join();
        store.put("log/a-b", large).join();

        assertThat(store.list("").join()).containsExactly("log");
        assertThat(store.list("log").join()).containsExactly("a", "a-b");
        assertThat(store.list("base").join()).isEmpty();
        assertThat(store.get("log/a-b").join().orElseThrow()).isEqualTo(large);
        store.delete("log/a-b").join();
        store.delete("log/a-b").join();
        assertThat(store.get("log/a-b").join()).isEmpty();
    }

    private static void listsMoreThanAPage(ObjectStore store) {
        List<String> names =
                IntStream.range(0, 1100).mapToObj("%05d-end"::formatted).toList();
        for (List<String> some :
                names.stream().gather(Gatherers.windowFixed(20)).toList()) {
            some.stream()
                    .map(name -> store.put("history/" + name, new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(store.list("history").join()).isEqualTo(names);
        assertThat(store.list("history", "00050").join()).isEqualTo(names.subList(50, 1100));
        assertThat(store.list("history", names.getLast()).join()).isEmpty();
    }

    private static void givesANameToOneRacer(ObjectStore store) {
        List<CompletableFuture<Boolean>> racers = Stream.of("0", "1", "2")
                .map(racer -> store.putIfAbsent("successor", racer.getBytes(UTF_8)))
                .toList();
        List<Boolean> won = racers.stream().map(CompletableFuture::join).toList();
        assertThat(won).containsOnlyOnce(true);
        assertThat(store.get("successor").join().orElseThrow()).asString().isEqualTo("%d", won.indexOf(true));
    }

    /** None of these may pass for a store that has no seal. */
    private static void assertFails(ObjectStore store, String why) {
        for (CompletableFuture<?> call : List.of(store.get("sealed"), store.list("log"))) {
            assertThatThrownBy(call::join)
                    .hasCauseInstanceOf(StoreException.class)
                    .hasMessageContaining(why);
        }
    }
}
