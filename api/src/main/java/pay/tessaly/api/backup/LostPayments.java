package pay.tessaly.api.backup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Verdict;

/**
 * Books the payouts, refunds and late facts that the gateway's feed has and the backup lacks, and finds the sellers whose
 * balances may be too high because one can't be booked, or was divided in doubt. It works from the open breaks, and can be repeated at any point.
 * A checkout that the books lack credits no seller, and gets its losses when it is sent again.
 */
final class LostPayments {
    /** Each may need an evicted checkout, and a shard fetches only so many at once. */
    private static final int PAGE = 100;

    private static final long TERMS_POLL_MS = 100;

    /** A refund whose terms take longer is left to the next call. */
    private static final long TERMS_PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final AllShards shards;
    private final References references;
    private final Loop loop;
    private final long awaitsTermsUntilMs;

    private final SortedMap<String, String> overstated = new TreeMap<>();

    /** By break. Those of a refund are empty while its leader is still looking them up. */
    private final Map<String, Optional<String>> terms = new HashMap<>();

    private int booked;
    private int posting;

    private LostPayments(Exchange exchange) {
        this.exchange = exchange;
        shards = new AllShards(exchange);
        references = new References(exchange.placement().clusterName());
        loop = exchange.reactor().loop();
        awaitsTermsUntilMs = loop.nowMs() + TERMS_PATIENCE_MS;
    }

    static void book(Exchange exchange, Consumer<LostPayments> then) {
        LostPayments lost = new LostPayments(exchange);
        Fanout.forEach(lost.shards.list(), (shard, done) -> lost.bookAfter(0, shard, done), () -> then.accept(lost));
    }

    private void bookAfter(int number, Shard shard, Runnable done) {
        exchange.read(
                shard,
                shards.checked(new Instruction.OfRecovery(new RecoveryQuery.ListLosses(number, PAGE))),
                answer -> {
                    List<Break> page = answer.list(Break::read);
                    if (!readTerms(page, answer) && loop.nowMs() < awaitsTermsUntilMs) {
                        loop.schedule(TERMS_POLL_MS, () -> exchange.run(() -> bookAfter(number, shard, done)));
                        return;
                    }
                    Fanout.forEach(
                            page,
                            this::book,
                            page.size() < PAGE
                                    ? done
                                    : () -> bookAfter(page.getLast().number(), shard, done));
                });
    }

    /** Returns false if some are still being looked up.  */
    private boolean readTerms(List<Break> page, Decoder answer) {
        boolean areKnown = true;
        int count = answer.remaining() > 0 ? answer.count() : 0;
        for (Break found : page.subList(0, count)) {
            boolean isKnown = answer.flag();
            String text = answer.text();
            terms.put(found.id(), isKnown ? Optional.of(text) : Optional.empty());
            areKnown &= isKnown;
        }
        return areKnown;
    }

    void requirePosted() {
        if (posting > 0) {
            throw Problem.unavailable(posting + " lost payments are still being booked");
        }
    }

    /** How many are in the ledger now, although their breaks have yet to close. */
    int booked() {
        return booked;
    }

    /** How many are on their way there. */
    int posting() {
        return posting;
    }

    /** For each seller who mustn't be paid out, a break that says why. */
    SortedMap<String, String> overstated() {
        return overstated;
    }

    private void book(Break found, Runnable done) {
        Difference difference = found.difference();
        Movement row = difference.either();
        OperationRef ref = references.parse(difference.reference());
        if (difference.cause() == Difference.Cause.SHARES_IN_DOUBT) {
            var capture = new OperationRef(OperationRef.Kind.CAPTURE, difference.checkout(), "", 1);
            overstateSellersIfKnown(capture, found, done);
        } else if (ref != null && difference.cause() == Difference.Cause.UNKNOWN_ROW) {
            judgeUnknown(found, ref, done);
        } else if (ref == null || !difference.isLostRow() || row.type() == Movement.Type.CAPTURE) {
            done.run();
        } else if (ref.kind() != OperationRef.Kind.PAYOUT) {
            find(ref, ref.owner(), saved -> {
                if (saved == null) {
                    done.run();
                } else {
                    book(found, ref, Checkout.read(ref.owner(), saved), done);
                }
            });
        } else if (row.type().isLateFact()) {
            bookLateFact(row, ref, () -> overstate(found.difference().seller(), found), done);
        } else {
            bookPayout(found, row, ref, done);
        }
    }

    private void book(Break found, OperationRef ref, Checkout checkout, Runnable done) {
        Movement row = found.difference().either();
        Optional<String> shown = terms.getOrDefault(found.id(), Optional.of(""));
        if (row.type().isLateFact()) {
            bookLateFact(
                    row,
                    ref,
                    () -> {
                        if (ref.part().isEmpty()) {
                            overstateSellers(checkout, found);
                        } else {
                            overstate(found.difference().seller(), found);
                        }
                    },
                    done);
        } else if (shown.isEmpty()) {
            posting++;
            done.run();
        } else if (ref.kind() == OperationRef.Kind.REFUND) {
            var booking = RestorationCommand.BookRefund.ofRow(ref, row.amount(), row.parent(), row.id());
            write(ref, booking.withTerms(shown.get(), exchange.placement().featureLevel()), saved -> {
                Refund refund = saved == null ? null : Refund.read(Saga.key(ref.owner(), ref.part()), saved);
                if (refund == null || !count(refund, refund.step(), row)) {
                    overstateSellers(checkout, found);
                }
                done.run();
            });
        } else {
            overstateSellers(checkout, found);
            done.run();
        }
    }

    /** A row that isn't understood can't be booked. It may be that of a refund or payout which the books lack. */
    private void judgeUnknown(Break found, OperationRef ref, Runnable done) {
        if (ref.kind() != OperationRef.Kind.PAYOUT && ref.kind() != OperationRef.Kind.REFUND) {
            done.run();
            return;
        }
        find(ref, Saga.key(ref.owner(), ref.part()), transfer -> {
            if (transfer != null) {
                done.run();
            } else if (ref.kind() == OperationRef.Kind.PAYOUT) {
                overstate(ref.owner(), found);
                done.run();
            } else {
                overstateSellersIfKnown(ref, found, done);
            }
        });
    }

    private void overstateSellersIfKnown(OperationRef ref, Break found, Runnable done) {
        find(ref, ref.owner(), checkout -> {
            if (checkout != null) {
                overstateSellers(Checkout.read(ref.owner(), checkout), found);
            }
            done.run();
        });
    }

    /** Those of the sold legs that the refund may be of. An unknown row, or a break from before release 0.4, doesn't name the capture. */
    private void overstateSellers(Checkout checkout, Break found) {
        Movement row = found.difference().either();
        String capture = row.type().isUnknown() ? "" : row.parent();
        for (int leg = 0; leg < checkout.order().legCount(); leg++) {
            if (checkout.isSold(leg)
                    && (capture.isEmpty()
                            || capture.equals(checkout.steps().capture(leg).operation()))) {
                overstate(checkout.order().legs().get(leg).seller(), found);
            }
        }
    }

    private void overstate(String party, Break found) {
        if (Party.isSeller(party)) {
            overstated.putIfAbsent(party, found.id());
        }
    }

    private void bookPayout(Break found, Movement row, OperationRef ref, Runnable done) {
        var asked = new LedgerCommand.PayOut(ref.owner(), ref.part(), row.currency(), row.amount());
        write(ref, asked.unlessItFails(), saved -> {
            Payout payout = saved == null ? null : Payout.read(Saga.key(ref.owner(), ref.part()), saved);
            if (payout == null || !count(payout, payout.step(), row)) {
                overstate(ref.owner(), found);
            }
            done.run();
        });
    }

    /** Returns false if the saga ended without the row's operation. */
    private boolean count(Saga saga, Step step, Movement row) {
        boolean isRow = step.hasSucceeded() && step.operation().equals(row.id());
        posting += saga.isFinal() ? 0 : 1;
        booked += saga.isFinal() && isRow ? 1 : 0;
        return !saga.isFinal() || isRow;
    }

    /** It became a break because its parent was unknown, which may have been booked since. */
    private void bookLateFact(Movement row, OperationRef parent, Runnable ifLossIsUnbooked, Runnable done) {
        Shard shard = shardOf(parent);

        var query = new Instruction.OfRecovery(new RecoveryQuery.FindLateFact(
                OperationName.of(parent, row.id()).storedAt(exchange.placement().featureLevel())));
        exchange.write(
                shard,
                PartTag.RECONCILIATION.address(new ReconcileCommand.TakeBack(row, parent)),
                _ -> exchange.read(shard, query, answer -> {
                    if (answer.flag()) {
                        boolean posted = answer.flag();
                        booked += posted ? 1 : 0;
                        posting += posted ? 0 : 1;
                    } else if (row.net() < 0) {
                        ifLossIsUnbooked.run();
                    }
                    done.run();
                }));
    }

    private void write(OperationRef ref, Encodable command, Consumer<@Nullable Decoder> then) {
        exchange.commit(shardOf(ref).id(), command, _ -> false, answer -> open(answer, then));
    }

    private void find(OperationRef ref, String key, Consumer<@Nullable Decoder> then) {
        exchange.reactor()
                .router()
                .read(shardOf(ref).id(), new Query.Find(key, Query.Until.NOW, 0), 0, answer -> open(answer, then));
    }

    /** Gives the saga, or null for any other verdict. */
    private void open(Answer answer, Consumer<@Nullable Decoder> then) {
        exchange.run(() -> {
            Decoder body = Exchange.body(answer);
            then.accept(body.choice(Verdict.ALL) == Verdict.OK ? body : null);
        });
    }

    private Shard shardOf(OperationRef ref) {
        return exchange.placement().owner(ShardKinds.of(ref), ref.owner());
    }
}
