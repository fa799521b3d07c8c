package pay.tessaly.cluster.directory;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Contacts;
import pay.tessaly.cluster.route.View;

/**
 * Finds out within a second that neither most peers nor the directory answer this node. It then fails {@code /readyz}, and ends the calls
 * that would wait for them, so that its clients turn to another node. No safety rests on it: a false alarm costs them a repeat.
 */
final class CutOffWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CutOffWatch.class);
    private static final long LOOK_EVERY_MS = 100;

    /** An idle node hears only the answers to its pings. With the half second between those, this makes 900 ms. */
    private static final long UNANSWERED_MS = 400;

    /** A ping may have been dropped with a connection that closed. */
    private static final long ASK_AGAIN_MS = 200;

    /** A look that is later shows that this node stood still itself, and may have answers that it has yet to read. */
    private static final long OWN_STALL_MS = 100;

    private final Loop loop;
    private final View view;
    private final Contacts contacts;
    private final Supplier<List<String>> sample;
    private final Supplier<List<String>> hosts;
    private final Consumer<String> ping;
    private boolean isLooking;

    /** @param hosts stands for the members that have replicas, as {@code sample} does for all */
    CutOffWatch(
            Loop loop, View view, Supplier<List<String>> sample, Supplier<List<String>> hosts, Consumer<String> ping) {
        this.loop = loop;
        this.view = view;
        contacts = view.contacts();
        this.sample = sample;
        this.hosts = hosts;
        this.ping = ping;
    }

    /** The whole sample has just been pinged. */
    void onPinged() {
        if (!isLooking) {
            isLooking = true;
            lookLater(loop.nowMs(), loop.nowMs());
        }
    }

    /** @param awakeMs since when this node has waited without a stall of its own */
    private void lookLater(long askedMs, long awakeMs) {
        long dueMs = loop.nowMs() + LOOK_EVERY_MS;
        loop.schedule(LOOK_EVERY_MS, () -> look(askedMs, loop.nowMs() - dueMs > OWN_STALL_MS ? loop.nowMs() : awakeMs));
    }

    private void look(long askedMs, long awakeMs) {
        long heardMs = Math.max(contacts.directoryAnsweredMs(), mostAnsweredMs(sample.get()));
        if (heardMs < askedMs) {
            heardMs = Math.max(heardMs, mostAnsweredMs(hosts.get()));
        }
        if (heardMs >= askedMs) {
            isLooking = false;
            if (contacts.isCutOff()) {
                LOG.info("this node reaches most of the others");
                contacts.setCutOff(false);
            }
            return;
        }
        if (!contacts.isCutOff()) {
            suspect(askedMs, loop.nowMs() - awakeMs, loop.nowMs() - heardMs);
        }
        lookLater(askedMs, awakeMs);
    }

    private void suspect(long askedMs, long waitedMs, long silentMs) {
        // A cut in the middle of a round lets a few answers through. They soon say nothing of who is still in reach.
        long sinceMs = Math.max(askedMs, loop.nowMs() - Contacts.SILENCE_MS);
        List<String> silent = sample.get().stream()
                .filter(peer -> contacts.answeredMs(peer) < sinceMs)
                .toList();
        if (waitedMs >= UNANSWERED_MS && silentMs >= Contacts.SILENCE_MS && haveEnoughBeenAsked(silent)) {
            LOG.warn("this node can't reach most of the others, and refuses requests until it does");
            contacts.setCutOff(true);
        } else if (waitedMs >= ASK_AGAIN_MS && waitedMs < UNANSWERED_MS) {
            silent.forEach(ping);
        }
    }

    /** In a large cluster most of a sample can be in a minority of the zones. A wider poll then decides, which takes up to a second more. */
    private boolean haveEnoughBeenAsked(List<String> silent) {
        return silent.size() == sample.get().size()
                || sample.get().containsAll(hosts.get())
                || view.settings().seemsCutOff();
    }

    /** Since when so many of these have answered that, with this node, they are a majority. */
    private long mostAnsweredMs(List<String> peers) {
        return peers.stream()
                .map(contacts::answeredMs)
                .sorted(Comparator.reverseOrder())
                .skip(GossipPeers.majorityOf(peers) - 1L)
                .findFirst()
                .orElseGet(loop::nowMs);
    }
}
