package pay.tessaly.server.shard;

import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Outbox;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.server.backup.Cuts;

/**
 * Pushes a checkout shard's outbox to the ledger, with one batch in flight to each ledger shard. It needs no state of
 * its own to be right: a batch that is sent twice is posted once.
 */
final class OutboxRelay {
    private static final int MAX_BATCH_ENTRIES = 2000;

    private final Site site;
    private final Leader leader;
    private final Outbox outbox;
    private final boolean[] inFlight;

    /** What each ledger shard has acknowledged. It runs ahead of the outbox until that is committed. */
    private final long[] postedUpTo;

    /** What the shard has been told to drop. It falls behind while a backup holds the outbox. */
    private final long[] droppedUpTo;

    private final Cuts cuts;
    private boolean pushDue;
    private boolean ended;

    OutboxRelay(Site site, Leader leader, Outbox outbox, Cuts cuts) {
        this.cuts = cuts;
        droppedUpTo = new long[outbox.ledgerShards()];
        this.site = site;
        this.leader = leader;
        this.outbox = outbox;
        inFlight = new boolean[outbox.ledgerShards()];
        postedUpTo = new long[outbox.ledgerShards()];
    }

    /** Waits until the whole of the current commit is applied. */
    void pushSoon() {
        if (!pushDue && outbox.size() > 0) {
            pushDue = true;
            site.lane().loop().execute(() -> {
                pushDue = false;
                for (int ledgerShard = 0; ledgerShard < inFlight.length; ledgerShard++) {
                    push(ledgerShard);
                }
            });
        }
    }

    private void push(int ledgerShard) {
        if (ended || inFlight[ledgerShard]) {
            return;
        }
        LedgerCommand.Post batch =
                outbox.next(site.shard().index(), ledgerShard, postedUpTo[ledgerShard], MAX_BATCH_ENTRIES);
        if (batch.entries().isEmpty()) {
            return;
        }
        inFlight[ledgerShard] = true;
        Lane lane = site.lane();
        lane.router()
                .write(
                        lane.view()
                                .placement()
                                .shards(Kinds.LEDGER)
                                .get(ledgerShard)
                                .id(),
                        batch,
                        answer -> {
                            inFlight[ledgerShard] = false;
                            if (answer instanceof Answer.Ok ok && !ended) {
                                onPosted(batch, ledgerShard, ok.body());
                            }
                        });
    }

    private void onPosted(LedgerCommand.Post batch, int ledgerShard, Decoder answer) {
        answer.choice(Verdict.ALL);
        long upTo = Math.min(answer.number(), batch.after() + batch.entries().size());
        if (upTo > batch.after()) {
            postedUpTo[ledgerShard] = upTo;
            dropPosted(ledgerShard);
            push(ledgerShard);
        }
    }

    void dropPosted() {
        for (int ledgerShard = 0; ledgerShard < postedUpTo.length; ledgerShard++) {
            dropPosted(ledgerShard);
        }
    }

    private void dropPosted(int ledgerShard) {
        if (postedUpTo[ledgerShard] > droppedUpTo[ledgerShard] && !cuts.isHolding()) {
            droppedUpTo[ledgerShard] = postedUpTo[ledgerShard];
            leader.propose(new CheckoutCommand.Posted(ledgerShard, postedUpTo[ledgerShard]));
        }
    }

    void end() {
        ended = true;
    }
}
