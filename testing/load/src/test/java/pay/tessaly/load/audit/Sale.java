package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.Workloads;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Answer;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Sink;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.history.Totals;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Part;
import pay.tessaly.load.plan.Plan;

/** The three records of a made-up run, for tests to build and spoil. A checkout is saved at its scheduled time. */
final class Sale implements Ledger {
    static final long SECOND_US = 1_000_000;
    static final long AFTERWARDS_US = 20 * SECOND_US;

    final Plan plan;
    final History history;
    final List<GatewayOperation> operations = new ArrayList<>();
    final List<GatewayOperation> atSecondGateway = new ArrayList<>();
    final List<JournalEntry> journal = new ArrayList<>();
    final Map<String, Totals> misreadAccounts = new HashMap<>();

    /** What the cluster shows of earlier rounds' checkouts. It lacks any other. */
    final Map<String, String> statuses = new HashMap<>();

    EarlierRounds earlier = new EarlierRounds();
    boolean isJournalDown;

    /** For the payouts and refunds that follow. */
    long transferSeenUs = AFTERWARDS_US + SECOND_US;

    long transferFinishedUs = AFTERWARDS_US;
    long payoutPaidPostedUs = AFTERWARDS_US;

    /** @param client the fields of the workload's {@code client} */
    Sale(String client) {
        this(client, 5, Part.WHOLE);
    }

    Sale(String client, double base, Part part) {
        this(client, base, part, 1);
    }

    Sale(String client, double base, Part part, long runMs) {
        String fields = "\"currencies\": {\"USD\": 1}, \"sellers\": {\"count\": 1000000}, \"client\": {" + client + "}";
        plan = new Plan(Workloads.with(fields), base, part, 2, runMs);
        history = new History(plan);
    }

    Outcomes audit() throws IOException, InterruptedException {
        return audit(Peers.alone());
    }

    Outcomes audit(Peers peers) throws IOException, InterruptedException {
        return Audit.run(history, List.of(recordOf(operations), recordOf(atSecondGateway)), this, peers, 1000, earlier);
    }

    private static Audit.GatewayRecord recordOf(List<GatewayOperation> operations) {
        return (share, reader) -> {
            // Backward and interleaved, since shares come in any order.
            for (int index = operations.size() - 1 - share.index(); index >= 0; index -= share.count()) {
                reader.accept(operations.get(index));
            }
        };
    }

    String seller(int leg) {
        return Ids.seller(plan.seller(leg));
    }

    String payable(int leg) {
        return "seller:" + seller(leg) + ":payable";
    }

    void accept(int checkout) {
        Sightings.Question submit = history.checkouts().ask(checkout, plan.scheduledUs(checkout));
        history.checkouts().maySave(submit);
        history.accept(checkout);
        show(checkout, Status.PENDING, Reason.NONE, 0);
    }

    void show(int checkout, Status status, Reason reason, long afterUs) {
        long nowUs = plan.scheduledUs(checkout) + afterUs;
        Answer answer = new Answer(
                status, status.ordinal(), reason, plan.scheduledUs(checkout), status.isFinal() ? nowUs : NEVER);
        history.checkouts().shown(history.checkouts().ask(checkout, nowUs), answer, nowUs);
    }

    /** The gateway works on an authorization for the first 0.3 s, and on all else from 0.4 to 0.6 s. */
    String operate(OperationType type, Outcome outcome, int checkout, String seller, long amount) {
        long fromUs = plan.scheduledUs(checkout) + (type == OperationType.AUTHORIZATION ? 0 : 400_000);
        long toUs = fromUs + (type == OperationType.AUTHORIZATION ? 300_000 : 200_000);
        String id = "op_" + operations.size();
        operations.add(new GatewayOperation(
                id,
                type,
                outcome,
                amount,
                "USD",
                plan.ids().of(checkout),
                seller,
                "",
                fromUs,
                toUs,
                fromUs,
                toUs,
                false));
        return id;
    }

    String capture(int checkout, int leg) {
        return operate(OperationType.CAPTURE, Outcome.SUCCEEDED, checkout, seller(leg), plan.amount(leg));
    }

    void captureAndPost(int checkout) {
        operate(OperationType.AUTHORIZATION, Outcome.SUCCEEDED, checkout, "", plan.total(checkout));
        for (int leg = plan.firstLeg(checkout); leg < plan.endLeg(checkout); leg++) {
            long amount = plan.amount(leg);
            post(
                    "sale",
                    checkout,
                    leg,
                    capture(checkout, leg),
                    new Posting("platform:fees", 0, plan.fee(leg)),
                    new Posting("platform:tax", 0, plan.tax(leg)),
                    new Posting("gateway:clearing", amount, 0),
                    new Posting(payable(leg), 0, amount - plan.tax(leg)),
                    new Posting(payable(leg), plan.fee(leg), 0));
        }
    }

    void complete(int checkout) {
        accept(checkout);
        captureAndPost(checkout);
        show(checkout, Status.COMPLETED, Reason.NONE, SECOND_US);
    }

    /** The first leg is captured and given back, because the second is declined. */
    void compensate(int checkout) {
        int leg = plan.firstLeg(checkout);
        long amount = plan.amount(leg);
        accept(checkout);
        operate(OperationType.AUTHORIZATION, Outcome.SUCCEEDED, checkout, "", plan.total(checkout));
        post(
                "capture_held",
                checkout,
                leg,
                capture(checkout, leg),
                move(amount, "gateway:clearing", "platform:refunds_due"));
        operate(OperationType.CAPTURE, Outcome.DECLINED_BY_ISSUER, checkout, seller(leg + 1), plan.amount(leg + 1));
        operate(OperationType.VOID, Outcome.SUCCEEDED, checkout, "", 0);
        String refund = operate(OperationType.REFUND, Outcome.SUCCEEDED, checkout, seller(leg), amount);
        post("capture_reversed", checkout, leg, refund, move(amount, "platform:refunds_due", "gateway:clearing"));
        show(checkout, Status.COMPENSATED, Reason.CAPTURE_DECLINED, SECOND_US);
    }

    private void post(String kind, int checkout, int leg, String operation, Posting... postings) {
        journal.add(new JournalEntry(
                plan.part().index() + "e" + journal.size(),
                kind,
                "USD",
                plan.scheduledUs(checkout) + 700_000,
                seller(leg),
                plan.ids().of(checkout),
                "",
                "",
                operation,
                List.of(postings)));
    }

    private static Posting[] move(long amount, String debited, String credited) {
        return new Posting[] {new Posting(debited, amount, 0), new Posting(credited, 0, amount)};
    }

    /** Returns its id. */
    String transfer(Transfer transfer, Status status, Reason reason) {
        int number = history.add(transfer);
        Sightings.Question submit = history.transfers().ask(number, AFTERWARDS_US);
        history.transfers().maySave(submit);
        history.transfers()
                .shown(submit, new Answer(status, 1, reason, AFTERWARDS_US, transferFinishedUs), transferSeenUs);
        return plan.ids().of(number);
    }

    private String pay(OperationType type, String checkout, int leg, String transfer, long amount) {
        String id = "op_" + operations.size();
        long atUs = AFTERWARDS_US;
        operations.add(new GatewayOperation(
                id,
                type,
                Outcome.SUCCEEDED,
                amount,
                "USD",
                checkout,
                seller(leg),
                transfer,
                atUs,
                atUs,
                atUs,
                atUs,
                false));
        return id;
    }

    void payOut(int leg, long amount) {
        String id = transfer(new Transfer.Payout(plan.seller(leg), "USD", amount), Status.PAID, Reason.NONE);
        String operation = pay(OperationType.PAYOUT, "", leg, id, amount);
        String inTransit = "seller:" + seller(leg) + ":in_transit";
        journal.add(new JournalEntry(
                id + "r",
                "payout_reserved",
                "USD",
                AFTERWARDS_US,
                seller(leg),
                "",
                id,
                "",
                "",
                List.of(move(amount, payable(leg), inTransit))));
        journal.add(new JournalEntry(
                id + "p",
                "payout_paid",
                "USD",
                payoutPaidPostedUs,
                seller(leg),
                "",
                id,
                "",
                operation,
                List.of(move(amount, inTransit, "gateway:clearing"))));
    }

    /** Refunds the checkout's first leg in full, giving back {@code fee} of its fee. */
    void refund(int checkout, long fee) {
        int leg = plan.firstLeg(checkout);
        long amount = plan.amount(leg);
        String owner = plan.ids().of(checkout);
        String id = transfer(
                new Transfer.Refund(plan.seller(leg), "USD", amount, checkout, leg), Status.SUCCEEDED, Reason.NONE);
        String operation = pay(OperationType.REFUND, owner, leg, id, amount);
        List<Posting> reserved = List.of(
                new Posting(payable(leg), amount - plan.tax(leg), 0),
                new Posting("platform:tax", plan.tax(leg), 0),
                new Posting("platform:fees", fee, 0),
                new Posting("platform:refunds_due", 0, amount),
                new Posting(payable(leg), 0, fee));
        journal.add(new JournalEntry(
                id + "r", "refund_reserved", "USD", AFTERWARDS_US, seller(leg), owner, "", id, "", reserved));
        journal.add(new JournalEntry(
                id + "p",
                "refund_paid",
                "USD",
                AFTERWARDS_US,
                seller(leg),
                owner,
                "",
                id,
                operation,
                List.of(move(amount, "platform:refunds_due", "gateway:clearing"))));
    }

    @Override
    public String readJournal(int part, int parts, String after, Sink<JournalEntry> reader)
            throws IOException, InterruptedException {
        if (isJournalDown) {
            throw new IOException("no leader");
        }
        if (after.isEmpty()) {
            for (JournalEntry entry : journal) {
                if (Math.floorMod(entry.seller().hashCode(), parts) == part) {
                    reader.accept(entry);
                }
            }
        }
        return "end";
    }

    private Stream<Posting> postings() {
        return journal.stream().flatMap(entry -> entry.postings().stream());
    }

    private static Totals sum(Stream<Posting> postings) {
        return postings.map(posting -> new Totals(posting.debit(), posting.credit()))
                .reduce(Totals.ZERO, Totals::plus);
    }

    Totals totals(String account) {
        return sum(postings().filter(posting -> posting.account().equals(account)));
    }

    @Override
    public Map<String, Totals> trialBalance() {
        return Map.of("USD", sum(postings()));
    }

    @Override
    public List<String> statuses(List<String> checkouts) throws IOException {
        if (!statuses.keySet().containsAll(checkouts)) {
            throw new IOException("404");
        }
        return checkouts.stream().map(id -> statuses.getOrDefault(id, "")).toList();
    }

    @Override
    public List<Totals> totals(List<Account> accounts) {
        return accounts.stream()
                .map(account -> misreadAccounts.getOrDefault(account.name(), totals(account.name())))
                .toList();
    }
}
