package pay.tessaly.cluster.archive.control;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.ObjectStore;

/** One member's part in a {@link StoreCheck}: it makes every kind of call that the cluster and a restore depend on. */
record StoreTrial(ObjectStore store, String url, Names names) {
    /**
     * Gives what is wrong, or an empty text.
     *
     * @param probe an object that the writer has just stored
     * @param own a name that is free
     */
    CompletableFuture<String> run(String writer, String probe, String own) {
        store.startAfresh("");
        List<CompletableFuture<String>> findings = List.of(
                expect(
                        store.get(probe),
                        Optional::isPresent,
                        "it doesn't see what " + writer + " has just written to " + url
                                + ", so the nodes don't share that folder"),
                expect(
                        store.get(names.sealed()),
                        Optional::isEmpty,
                        "a take-over has sealed this cluster's archive at " + url
                                + ", so its nodes would stop; name another store or folder"),
                expect(
                        store.list(names.probes()),
                        listing -> Names.isListed(probe, listing),
                        "the store doesn't list what was just written to it"),
                expect(
                        store.get(probe, 1, 1),
                        range -> range.filter(bytes -> bytes.length == 1).isPresent(),
                        "the store doesn't give a range of an object"),
                store.putIfAbsent(own, new byte[1])
                        .thenCompose(_ -> store.delete(own))
                        .thenApply(_ -> ""));
        return findings.stream()
                .reduce((first, next) -> first.thenCompose(problem -> problem.isEmpty() ? next : first))
                .orElseThrow();
    }

    private static <T> CompletableFuture<String> expect(
            CompletableFuture<T> call, Predicate<T> isRight, String otherwise) {
        return call.thenApply(answer -> isRight.test(answer) ? "" : otherwise);
    }
}
