package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** Shows and changes which legs bear a chargeback of a {@link SharedCapture}. Only finance can learn which goods a shopper has disputed. */
public record DisputeShares(Orchestrator shard) {
    /** No id contains it, so it can't be mistaken for another key of the checkout's. */
    private static final String MARK = "#%";

    /** For a read of the shares. Its record has only their version. */
    public static String key(String checkout, String chargeback) {
        return checkout + MARK + chargeback;
    }

    static boolean isKey(String key) {
        return key.startsWith(MARK, key.indexOf('#'));
    }

    /** Gives each leg's share, whether entries of the checkout's late facts have yet to reach the ledger, and from V0_8 the shares' version. */
    Reply show(String key) {
        String id = key.substring(0, key.indexOf(MARK));
        Checkout checkout = findShared(id);
        long[] amounts = checkout == null
                ? null
                : shard.clawbacks().shared(checkout).sharesOf(key.substring(id.length() + MARK.length()));
        if (checkout == null || amounts == null) {
            return Verdict.NOT_FOUND;
        }
        List<LegShare> shares = LegShare.allOf(amounts, checkout);
        boolean isPosting = shard.outbox()
                .holds(entry -> entry.checkout().equals(id)
                        && (entry.kind() == EntryKind.CHARGEBACK || entry.kind() == EntryKind.CHARGEBACK_REVERSED));
        long version = versionAt(key);
        return Reply.of(out -> {
            out.list(shares, LegShare::write).flag(isPosting);
            if (hasVersions()) {
                out.number(version);
            }
        });
    }

    private ShardHistory history() {
        return shard.refundable().history();
    }

    private boolean hasVersions() {
        return shard.level().atLeast(FeatureLevel.V0_8);
    }

    /** It starts at 1, and rises with each move. */
    private long versionAt(String key) {
        ShardHistory.Item moved = history().find(key);
        return moved == null ? 1 : moved.value().number();
    }

    private @Nullable Checkout findShared(String id) {
        return shard.find(id) instanceof Checkout checkout
                        && checkout.steps.oneCapture
                        && checkout.steps.needsCard(NO_LEG)
                ? checkout
                : null;
    }

    Reply divide(CheckoutCommand.Divide asked, Context context) {
        Checkout checkout = findShared(asked.checkout());
        if (checkout == null) {
            return Verdict.NOT_FOUND;
        }
        SharedCapture capture = shard.clawbacks().shared(checkout);
        long[] before = capture.sharesOf(asked.chargeback());
        if (before == null) {
            return Verdict.NOT_FOUND;
        }
        long[] amounts = new long[before.length];
        for (LegShare share : asked.shares()) {
            int leg = checkout.order().legOf(share.seller());
            if (leg == NO_LEG) {
                return Verdict.SELLER_NOT_IN_CHECKOUT;
            }
            amounts[leg] += share.amount();
        }
        if (Arrays.equals(amounts, before)) {
            context.effects().carriedOut();
            return Verdict.OK;
        }
        String key = key(asked.checkout(), asked.chargeback());
        long version = versionAt(key);
        if (asked.ifVersion() != 0 && asked.ifVersion() != version) {
            return Verdict.SHARES_CHANGED;
        }
        if (!checkout.isSold(NO_LEG) || !capture.mayMove(asked.chargeback())) {
            return Verdict.SHARES_FIXED;
        }
        if (!capture.hasRoomFor(asked.chargeback(), amounts)) {
            return Verdict.SHARES_DONT_FIT;
        }
        shard.clawbacks().reviewMoved(checkout, capture, capture.move(asked.chargeback(), amounts), context);
        if (hasVersions()) {
            history().append(Stored.SHARES_VERSION, key, out -> out.number(version + 1));
        }
        shard.refunding().restate(checkout.key(), context);
        context.effects()
                .accepted(Act.of("chargeback.divided", asked.chargeback())
                        .about(checkout.key(), "")
                        .worth(
                                checkout.order().currency(),
                                Arrays.stream(amounts).sum()));
        return Verdict.OK;
    }
}
