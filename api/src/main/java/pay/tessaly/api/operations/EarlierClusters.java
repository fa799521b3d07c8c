package pay.tessaly.api.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.EarlierPayments;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.Settlements;

/**
 * Looks for an earlier cluster in the store and at the gateways of one that is about to be founded. A new cluster knows none
 * of the earlier one's ids, so it would charge every repeated order again. It runs on the first reactor.
 */
final class EarlierClusters {
    /** One search serves all the attempts of one {@code init}. */
    private static final long KEEP_MS = 30_000;

    private static final long STORE_PATIENCE_MS = 20_000;

    private record Search(
            String storeUrl,
            CompletableFuture<List<String>> inStore,
            List<CompletableFuture<EarlierPayments.Finding>> atGateways) {
        boolean isDone() {
            return inStore.isDone() && atGateways.stream().allMatch(CompletableFuture::isDone);
        }
    }

    private final Node node;
    private final Loop loop;
    private final GatewayLinks links;
    private final List<Settlements> feeds;
    private @Nullable Search search;

    EarlierClusters(Node node, GatewayLinks links) {
        this.node = node;
        this.links = links;
        Reactor first = node.reactors().getFirst();
        loop = first.loop();
        feeds = links.forEach(
                first,
                place -> new HttpSettlements(
                        links.to(place, first), links.flags().key(), loop::schedule));
    }

    /**
     * Goes on if nothing shows an earlier cluster. It answers 503 while it looks.
     *
     * @param storeUrl empty for none
     */
    void requireNone(Exchange exchange, String storeUrl, Runnable then) {
        loop.execute(() -> {
            Problem problem = judge(storeUrl);
            exchange.resume(() -> {
                // An empty node may have joined its living cluster meanwhile, whose payments it then found.
                if (node.view().hasPlacement()) {
                    throw Problem.unavailable("this node has just joined a cluster");
                }
                if (problem != null) {
                    throw problem;
                }
                then.run();
            });
        });
    }

    private @Nullable Problem judge(String storeUrl) {
        Search current = search != null && search.storeUrl.equals(storeUrl) ? search : start(storeUrl);
        if (!current.isDone()) {
            return Problem.unavailable("looking for an earlier cluster in the store and at the gateways");
        }
        Problem refusal = refusalAfter(current);
        if (refusal != null) {
            search = null;
        }
        return refusal;
    }

    private @Nullable Problem refusalAfter(Search done) {
        if (done.inStore.isCompletedExceptionally()) {
            return new Problem(
                    422,
                    "unusable_store",
                    "nothing was founded, since the store can't be searched for an earlier cluster: "
                            + done.inStore.exceptionNow().getMessage());
        }
        List<String> signs = new ArrayList<>();
        if (!done.inStore.resultNow().isEmpty()) {
            signs.add("the store at " + done.storeUrl + " has the archive of another cluster, in its folder "
                    + String.join(", ", done.inStore.resultNow()));
        }
        List<String> silent = new ArrayList<>();
        List<String> tooLong = new ArrayList<>();
        for (int place = 0; place < done.atGateways.size(); place++) {
            EarlierPayments.Finding found = done.atGateways.get(place).resultNow();
            String url = links.flags().urls().get(place).toString();
            if (!found.cluster().isEmpty()) {
                signs.add("the account at " + url + " has payments of the cluster " + found.cluster());
            } else if (found.reach() == EarlierPayments.Reach.UNREADABLE) {
                silent.add(url);
            } else if (found.reach() == EarlierPayments.Reach.ENDS) {
                tooLong.add(url);
            }
        }
        if (!signs.isEmpty()) {
            return new Problem(
                    409,
                    "earlier_cluster",
                    String.join(", and ", signs)
                            + ". If that cluster was lost, bring it back with `tpay restore`, since a new one would charge each"
                            + " repeated order again. If none of its orders can come again, add --ignore-earlier-cluster to init");
        }
        if (!silent.isEmpty()) {
            return unsearched(
                    silent,
                    "can't be searched for an earlier cluster. Check the gateway with `tpay check-gateway`, and repeat init");
        }
        return tooLong.isEmpty()
                ? null
                : unsearched(
                        tooLong,
                        "has " + EarlierPayments.ROWS_AT_EACH_END + " rows or more, which is too many to rule out an"
                                + " earlier cluster. Those that were searched show none");
    }

    private static Problem unsearched(List<String> urls, String why) {
        return new Problem(
                422,
                "unreadable_feed",
                "nothing was founded, since the settlement feed at " + String.join(", ", urls) + ' ' + why
                        + ". If no cluster has ever used its account, add --ignore-earlier-cluster");
    }

    private Search start(String storeUrl) {
        var started = new Search(
                storeUrl,
                storeUrl.isEmpty() ? CompletableFuture.completedFuture(List.of()) : clustersIn(storeUrl),
                feeds.stream().map(feed -> EarlierPayments.in(feed, loop)).toList());
        search = started;
        forgetLater(started);
        return started;
    }

    private void forgetLater(Search started) {
        loop.schedule(KEEP_MS, () -> {
            if (!started.isDone()) {
                forgetLater(started);
            } else if (started.equals(search)) {
                search = null;
            }
        });
    }

    private CompletableFuture<List<String>> clustersIn(String storeUrl) {
        var found = new CompletableFuture<List<String>>();
        Consumer<String> fail = why -> found.completeExceptionally(new IllegalStateException(why));
        loop.schedule(STORE_PATIENCE_MS, () -> fail.accept("it doesn't answer"));
        node.archive().listClusters(storeUrl, found::complete, fail);
        return found;
    }
}
