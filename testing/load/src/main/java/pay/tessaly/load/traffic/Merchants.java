package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Totals;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.workload.Workload;

/** A worker's sellers and back office: they read balances, and ask for payouts and refunds. */
final class Merchants {
    private static final long SECOND_US = 1_000_000;
    private static final long MAX_AMOUNT = 999_999_999_999L;
    private static final int MAX_DRAWS = 8;

    private final Stage stage;
    private final Plan plan;
    private final Client client;
    private final Destinations destinations;
    private final Witness witness;
    private final Completions completions;
    private final List<WindowMeter> meters;
    private final Set<Integer> sellersBeingPaid;
    private final SplittableRandom random;
    private final BitSet refundedLegs = new BitSet();
    private final IntList transfers = new IntArrayList();

    /** {@code sellersBeingPaid} is shared by all workers. */
    Merchants(
            Stage stage,
            Client client,
            Witness witness,
            Completions completions,
            List<WindowMeter> meters,
            Set<Integer> sellersBeingPaid) {
        this.stage = stage;
        this.client = client;
        this.witness = witness;
        this.completions = completions;
        this.meters = meters;
        this.sellersBeingPaid = sellersBeingPaid;
        destinations = new Destinations(client);
        plan = stage.plan();
        random = client.random();
    }

    /** The numbers of the payouts and refunds that this worker sent. */
    IntList transfers() {
        return transfers;
    }

    /** Does what goes with one new checkout. */
    void keepPace(int arrival) {
        Workload.Client habits = stage.workload().client();
        long nowUs = plan.scheduledUs(arrival);
        for (int reads = Shoppers.times(random, habits.balanceReadsPerCheckout()); reads > 0; reads--) {
            readSomeBalance(plan.currency(arrival), nowUs);
        }
        int groupSize = habits.concurrentPayoutsSameSeller();
        for (int groups = Shoppers.times(random, habits.payoutsPerCheckout() / groupSize); groups > 0; groups--) {
            payOut(groupSize, nowUs);
        }
        for (int refunds = Shoppers.times(random, habits.refundsPerCheckout()); refunds > 0; refunds--) {
            refund(nowUs);
        }
    }

    private int anyLeg(int checkout) {
        return random.nextInt(plan.firstLeg(checkout), plan.endLeg(checkout));
    }

    private void readSomeBalance(String anyCurrency, long nowUs) {
        int percent = random.nextInt(100);
        if (percent < 2) {
            readBalance(percent == 0 ? Accounts.FEES : Accounts.TAX, anyCurrency, nowUs, _ -> {});
            return;
        }
        int checkout = completions.pick(random, nowUs - SECOND_US, NEVER);
        if (checkout != Completions.NONE) {
            readBalance(
                    Accounts.payable(Ids.seller(plan.seller(anyLeg(checkout)))),
                    plan.currency(checkout),
                    nowUs,
                    _ -> {});
        }
    }

    /** {@code then} gets the balance, or 0 if the read failed. */
    private void readBalance(String account, String currency, long scheduledUs, LongConsumer then) {
        String target = Accounts.path(account, currency);
        long sentUs = stage.nowUs();
        client.get(Client.ANY_NODE, target, Connections.SILENCE_MS, response -> {
            long answeredUs = response.status() == 200 ? stage.nowUs() : NEVER;
            meters.forEach(meter -> meter.read(scheduledUs, answeredUs));
            if (response.status() != 200) {
                client.expectNoOther("GET " + target, response);
                then.accept(0);
                return;
            }
            Totals totals;
            try {
                totals = Json.account(response.body());
            } catch (RuntimeException e) {
                stage.history()
                        .findings()
                        .broken(Promise.PROTOCOL, target + " had a bad answer: " + Client.quote(response));
                then.accept(0);
                return;
            }
            stage.history().balanceReads().add(new BalanceRead(account, currency, sentUs, answeredUs, totals));
            then.accept(totals.balance());
        });
    }

    /** Parts can't see each other's open groups, so each pays out only to its own share of the sellers. */
    private void payOut(int groupSize, long nowUs) {
        for (int draw = 0; draw < MAX_DRAWS * plan.part().count(); draw++) {
            int checkout = completions.pick(random, nowUs - 10 * SECOND_US, NEVER);
            if (checkout == Completions.NONE) {
                return;
            }
            int seller = plan.seller(anyLeg(checkout));
            if (plan.part().owns(seller) && sellersBeingPaid.add(seller)) {
                String currency = plan.currency(checkout);
                readBalance(Accounts.payable(Ids.seller(seller)), currency, nowUs, balance -> {
                    if (balance > 0) {
                        long amount = Math.min(MAX_AMOUNT, Math.ceilDiv(balance * 3, 5));
                        var group = new PayoutGroup(new Transfer.Payout(seller, currency, amount), groupSize, nowUs);
                        destinations.whenSet(seller, group::send, () -> sellersBeingPaid.remove(seller));
                    } else {
                        sellersBeingPaid.remove(seller);
                    }
                });
                return;
            }
        }
    }

    private final class PayoutGroup {
        private final Transfer.Payout payout;
        private final long scheduledUs;
        private int unanswered;
        private boolean reserved;

        PayoutGroup(Transfer.Payout payout, int size, long scheduledUs) {
            this.payout = payout;
            this.scheduledUs = scheduledUs;
            unanswered = size;
        }

        void send() {
            for (int left = unanswered; left > 0; left--) {
                submit(payout, this::ended);
            }
        }

        private void ended(int number, Response last) {
            reserved |= Connections.isSaved(last)
                    && stage.history().transfers().reason(number) != Reason.INSUFFICIENT_FUNDS;
            if (--unanswered == 0) {
                sellersBeingPaid.remove(payout.seller());
                meters.forEach(meter -> meter.payoutGroup(scheduledUs, reserved));
            }
        }
    }

    private void refund(long nowUs) {
        for (int draw = 0; draw < MAX_DRAWS; draw++) {
            int checkout = completions.pick(random, nowUs - 30 * SECOND_US, nowUs - SECOND_US);
            if (checkout == Completions.NONE) {
                return;
            }
            int leg = anyLeg(checkout);
            if (!refundedLegs.get(leg)) {
                refundedLegs.set(leg);
                long amount = random.nextBoolean() ? plan.amount(leg) : Math.ceilDiv(plan.amount(leg), 2);
                submit(
                        new Transfer.Refund(plan.seller(leg), plan.currency(checkout), amount, checkout, leg),
                        (_, _) -> {});
                return;
            }
        }
    }

    private interface Ending {
        void ended(int number, Response last);
    }

    private void submit(Transfer transfer, Ending ending) {
        int number = stage.history().add(transfer);
        transfers.add(number);
        witness.submit(number, (response, isLast) -> {
            if (isLast) {
                ending.ended(number, response);
                witness.followSubmitted(number);
            }
        });
    }
}
