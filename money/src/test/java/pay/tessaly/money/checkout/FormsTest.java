package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

/** What sagas and entries record at each level, and what that costs. */
class FormsTest {
    private static final Origin ORIGIN = new Origin(GatewayNumber.of(2), Requester.of("shop", "agent-7"));
    private static final Order ORDER = Shop.order(false, new Split(1000, 100, 70));

    private final Shop shop = new Shop();

    private Payout sellRefundAndPay(Requester ofRefund) {
        shop.apply(new CheckoutCommand.Submit("c", ORDER, ORIGIN, false));
        shop.finish();
        shop.apply(new CheckoutCommand.AskRefund("c", "r", "s0", 100, new RefundNote("why", Metadata.NONE, ofRefund)));
        shop.finish();
        shop.desk.apply(new LedgerCommand.PayOut("s0", "p", "USD", 5, ORIGIN, Holdings.NONE));
        shop.desk.restart();
        return (Payout) shop.desk.ledger().find("s0/p");
    }

    /** The expected bytes are from the build of 0.4.0. */
    @Test
    void aShardAtTheLevelOfTheLastReleaseWritesWhatThatWrote() {
        shop.upgrade(FeatureLevel.V0_4);
        Payout payout = sellRefundAndPay(Requester.of("shop", ""));

        assertThat(hex(shop.checkout("c")))
                .isEqualTo(
                        "01750355534403746f6b84070001027330e80764460201026f70000201026f700080a0f1c2b134040005800200a0f73600016400");
        assertThat(hex(shop.refund("c", "r")))
                .isEqualTo("02733003555344026f7080a0f1c2b134640a076e03776879000473686f706580a0f1c2b13401000201026f70");
        assertThat(hex(payout)).isEqualTo("035553440580a0f1c2b13400010180a0f1c2b134");
        assertThat(shop.journal().stream().map(FormsTest::hex))
                .containsExactly(
                        "0002733003555344e8076446016300026f70",
                        "0302733003555344640a070163017200",
                        "0402733003555344640a0701630172026f70",
                        "060273300355534405000000017000");
        assertThat(hex(new CheckoutCommand.Submit("c", ORDER)))
                .isEqualTo("01016301750355534403746f6b84070001027330e8076446");
    }

    private static String hex(Encodable value) {
        return HexFormat.of().formatHex(value.toBytes());
    }

    @Test
    void sagasAndEntriesKeepTheirGatewayAndWhoAsked() {
        shop.upgrade(FeatureLevel.V0_5);
        var support = Requester.of("support", "agent-9");
        Payout payout = sellRefundAndPay(support);

        assertThat(new Origin(shop.checkout("c").gateway(), shop.checkout("c").requester()))
                .isEqualTo(ORIGIN);
        assertThat(shop.refund("c", "r").note().requester()).isEqualTo(support);
        assertThat(new Origin(payout.gateway(), payout.requester())).isEqualTo(ORIGIN);
        Origin atGateway = Origin.UNKNOWN.at(ORIGIN.gateway());
        assertThat(shop.journal())
                .map(Entry::origin)
                .containsExactly(
                        atGateway,
                        new Origin(GatewayNumber.BY_HASH, support),
                        atGateway,
                        ORIGIN.at(GatewayNumber.BY_HASH));

        shop.apply(new CheckoutCommand.AskRefund("c", "again", "s0", 1));
        shop.apply(new CheckoutCommand.Submit("d", ORDER, ORIGIN, false));
        assertThat(Stream.concat(shop.openCalls().stream(), shop.desk.calls.stream())
                        .map(GatewayCall::gateway))
                .hasSize(3)
                .containsOnly(ORIGIN.gateway());
    }

    @Test
    void aCheckoutFromBeforeTheUpgradeKeepsItsGatewayAndMatchesItsRepeat() {
        shop.upgrade(FeatureLevel.V0_4);
        shop.apply(new CheckoutCommand.Submit("c", ORDER));
        shop.upgrade(FeatureLevel.V0_5);
        shop.settle(shop.openCalls().getFirst(), Result.SUCCEEDED);

        assertThat(shop.apply(new CheckoutCommand.Submit("c", ORDER, ORIGIN, false)))
                .isInstanceOf(Checkout.class);
        assertThat(shop.openCalls()).map(GatewayCall::gateway).containsExactly(GatewayNumber.BY_HASH);
        assertThat(shop.checkout("c").requester()).isEqualTo(Requester.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"1, false, SUCCEEDED, 9", "4, false, SUCCEEDED, 18", "4, true, SUCCEEDED, 12", "4, false, DECLINED, 5"})
    void theNewFormSavesWhatAKeysNameTakes(int legs, boolean manual, Result result, int nameChars) {
        Order order = Shop.order(
                manual, Stream.generate(() -> Split.whole(100)).limit(legs).toArray(Split[]::new));
        var origin = new Origin(GatewayNumber.BY_HASH, Requester.of("k".repeat(nameChars), ""));
        List<Integer> bytes = Stream.of(FeatureLevel.V0_4, FeatureLevel.V0_5)
                .map(level -> {
                    Shop each = new Shop();
                    each.upgrade(level);
                    each.apply(new CheckoutCommand.Submit("c", order, origin, false));
                    each.settle(each.openCalls().getFirst(), result);
                    each.apply(new CheckoutCommand.Signal("c", CheckoutCommand.Action.CAPTURE));
                    each.finish();
                    return each.checkout("c").toBytes().length
                            + each.journal().stream()
                                    .mapToInt(entry -> entry.toBytes().length)
                                    .sum();
                })
                .toList();
        assertThat(bytes.getLast()).isLessThanOrEqualTo(bytes.getFirst());
    }

    @Test
    void aLegsFundingIsPartOfTheOrderAndReachesItsSale() {
        var coupon = new Funding(List.of(new Funding.Share("spring-sale", 200)));
        Order plain = Shop.order(false, Split.whole(500), Split.whole(900));
        List<Order.Leg> legs = List.of(plain.legs().getFirst(), new Order.Leg("s1", Split.whole(900), coupon));
        Order funded = Order.read(new Decoder(
                new Order(plain.shopper(), plain.currency(), plain.paymentMethod(), plain.timeoutS(), false, legs)
                        .toBytes()));
        shop.upgrade(FeatureLevel.V0_5);
        shop.apply(new CheckoutCommand.Submit("c", funded));
        shop.finish();

        assertThat(funded.since()).isEqualTo(FeatureLevel.V0_5);
        assertThat(shop.journal()).map(Entry::funding).containsExactly(Funding.NONE, coupon);
        assertThat(shop.apply(new CheckoutCommand.Submit("c", plain))).isEqualTo(Verdict.ID_REUSED);
    }

    @ParameterizedTest
    @EnumSource(value = EntryKind.class, names = "ADJUSTMENT", mode = EnumSource.Mode.EXCLUDE)
    void anEntryThatNoSagaWaitsForIsAcknowledgedWithoutOne(EntryKind kind) {
        var entry = new Entry(kind, "s", "USD", Split.whole(5), "gone", "", "op");
        assertThat(Entry.read(new Decoder(entry.toBytes()))).isEqualTo(entry);
        if (kind.cause() != EntryKind.Cause.CHECKOUT && kind.cause() != EntryKind.Cause.REFUND) {
            shop.post(entry);
            shop.emptyOutbox();
            assertThat(shop.outbox(1).entries()).isEmpty();
        }
    }
}
