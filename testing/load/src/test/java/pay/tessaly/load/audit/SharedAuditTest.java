package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static pay.tessaly.load.audit.Sale.SECOND_US;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.load.exchange.Mail;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Totals;
import pay.tessaly.load.plan.Part;

/** Three parts audit one record through a real gateway's mailboxes. Each break is in what one part caused and another reads. */
@Timeout(120)
class SharedAuditTest {
    private static final int PARTS = 3;

    private final GatewayServer gateway = new GatewayServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            1,
            "key",
            "whsec_c2VjcmV0",
            Schedule.steady(Weather.INSTANT));
    private final GatewayControl control = new GatewayControl(URI.create("http://127.0.0.1:" + gateway.port()), "key");
    private final List<Sale> parts = IntStream.range(0, PARTS)
            .mapToObj(index -> new Sale("", 90, new Part(index, PARTS)))
            .toList();
    private final Sale first = parts.getFirst();
    private final List<Long> entriesRead = new CopyOnWriteArrayList<>();

    /** Of the first part, with a first leg whose entries another part reads. */
    private final int checkout = IntStream.range(0, first.plan.checkouts())
            .filter(each -> readerOf(first.seller(first.plan.firstLeg(each))) != 0)
            .findFirst()
            .orElseThrow();

    private final int leg = first.plan.firstLeg(checkout);

    private static int readerOf(String seller) {
        return Math.floorMod(seller.hashCode(), PARTS);
    }

    @BeforeEach
    void playACleanSale() {
        parts.forEach(part -> IntStream.range(0, part.plan.checkouts()).forEach(part::complete));
    }

    @AfterEach
    void stop() {
        control.close();
        gateway.close();
    }

    private Totals sumOverParts(String account) {
        return parts.stream().map(part -> part.totals(account)).reduce(Totals.ZERO, Totals::plus);
    }

    private void read(String account, long atUs, Totals shown) {
        first.history.balanceReads().add(new BalanceRead(account, "USD", atUs, atUs + 1, shown));
    }

    private void assertBroken(List<Sale> playing, Promise... promises) throws Exception {
        List<JournalEntry> journal =
                parts.stream().flatMap(part -> part.journal.stream()).toList();
        List<GatewayOperation> operations =
                parts.stream().flatMap(part -> part.operations.stream()).toList();
        Mail mail = new Mail(List.of(control), 1);
        for (Sale part : playing) {
            part.journal.clear();
            part.journal.addAll(journal);
            part.operations.clear();
            part.operations.addAll(operations);
            Peers.enrol(part.plan.part(), mail);
        }
        InParallel.run(
                playing,
                part -> entriesRead.add(
                        part.audit(Peers.enrolled(part.plan.part(), mail)).entries()));
        List<Promise> broken = new ArrayList<>();
        playing.forEach(part -> broken.addAll(part.history.findings().brokenPromises()));
        assertThat(broken.stream().distinct()).containsExactlyInAnyOrder(promises);
        assertThat(playing)
                .allSatisfy(part -> assertThat(part.history.findings().gaps()).isEmpty());
    }

    @Test
    void eachPartReadsOnlyItsShareOfACleanRecord() throws Exception {
        read(Accounts.FEES, 15 * SECOND_US, sumOverParts(Accounts.FEES));
        read(first.payable(leg), 15 * SECOND_US, sumOverParts(first.payable(leg)));
        first.refund(checkout, first.plan.fee(leg));
        assertBroken(parts);

        int whole = first.journal.size();
        assertThat(entriesRead.stream().mapToLong(Long::longValue).sum()).isEqualTo(whole);
        assertThat(entriesRead).allSatisfy(read -> assertThat(read).isLessThan(whole * 2L / 5));
    }

    @Test
    void withAPartAbsentTheOthersEachReadItAll() throws Exception {
        read(Accounts.FEES, 15 * SECOND_US, sumOverParts(Accounts.FEES));
        assertBroken(parts.subList(0, PARTS - 1));
        assertThat(entriesRead).containsOnly((long) first.journal.size());
    }

    @Test
    void doubleCapture() throws Exception {
        first.capture(checkout, leg);
        assertBroken(parts, Promise.ONCE, Promise.CLEARING);
    }

    @Test
    void missingEntry() throws Exception {
        first.journal.remove(leg);
        assertBroken(parts, Promise.ENTRIES, Promise.CLEARING);
    }

    @Test
    void entriesWithOneIdInTwoShares() throws Exception {
        JournalEntry old = first.journal.get(leg);
        JournalEntry other = parts.getLast().journal.stream()
                .filter(entry -> readerOf(entry.seller()) != readerOf(old.seller()))
                .findFirst()
                .orElseThrow();
        first.journal.set(
                leg,
                new JournalEntry(
                        other.id(),
                        old.kind(),
                        old.currency(),
                        old.postedUs(),
                        old.seller(),
                        old.checkout(),
                        "",
                        "",
                        old.gatewayOperation(),
                        old.postings()));
        assertBroken(parts, Promise.ENTRIES);
    }

    @Test
    void staleBalanceRead() throws Exception {
        read(first.payable(leg), 15 * SECOND_US, Totals.ZERO);
        assertBroken(parts, Promise.BALANCE_READ);
    }

    @Test
    void readOfOneUnitMoreThanAllPartsPosted() throws Exception {
        read(Accounts.FEES, 15 * SECOND_US, sumOverParts(Accounts.FEES).plus(new Totals(0, 1)));
        assertBroken(parts, Promise.BALANCE_READ);
    }

    @Test
    void readOfWhatOtherPartsPostedOnlyLater() throws Exception {
        read(
                Accounts.FEES,
                5 * SECOND_US,
                sumOverParts(Accounts.FEES)
                        .plus(new Totals(0, -first.totals(Accounts.FEES).credits())));
        assertBroken(parts, Promise.BALANCE_READ);
    }

    @Test
    void overdraft() throws Exception {
        first.payOut(leg, sumOverParts(first.payable(leg)).balance() + 1_000_000_000);
        assertBroken(parts, Promise.OVERDRAFT);
    }

    @Test
    void accountThatDiffersFromItsEntriesInAllShares() throws Exception {
        Totals wrong = sumOverParts(Accounts.TAX).plus(new Totals(0, 1));
        parts.forEach(part -> part.misreadAccounts.put(Accounts.TAX, wrong));
        assertBroken(parts, Promise.TOTALS);
    }

    private List<Peers> enrolled(Mail mail) throws Exception {
        for (Sale part : parts) {
            Peers.enrol(part.plan.part(), mail);
        }
        return parts.stream()
                .map(part -> Peers.enrolled(part.plan.part(), mail))
                .toList();
    }

    @Test
    void aPartThatFallsSilentIsNamed() throws Exception {
        List<Peers> peers = enrolled(new Mail(List.of(control), 1, Duration.ofSeconds(3)));
        assertThatThrownBy(peers.get(0)::awaitAll).hasMessageContaining("the parts [1, 2] sent nothing");
        assertThatThrownBy(peers.get(2)::awaitAll).hasMessageContaining("the parts [1] sent nothing");
    }

    @Test
    void aPartThatCrashesIsNotWaitedFor() throws Exception {
        InParallel.run(enrolled(new Mail(List.of(control), 1)), peers -> {
            boolean crashes = peers.self().index() == 1;
            Peers.Source<Boolean> source = _ -> {
                if (crashes) {
                    throw new IllegalStateException("a bug");
                }
            };
            assertThatThrownBy(() -> peers.shuffle(Boolean.class, source, _ -> {}))
                    .hasMessage(crashes ? "a bug" : "part 1: a bug");
        });
    }

    @Test
    void aShareThatCantBeReadFailsEveryPart() throws Exception {
        parts.getLast().isJournalDown = true;
        assertBroken(parts, Promise.TOTALS);
        assertThat(parts)
                .allSatisfy(part -> assertThat(part.history.findings().count(Promise.TOTALS))
                        .isOne());
    }
}
