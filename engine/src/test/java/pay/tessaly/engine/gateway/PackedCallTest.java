package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

class PackedCallTest {
    private final Encoder scratch = new Encoder();

    private static GatewayCall capture(String checkout, String seller, String hold) {
        var ref = new OperationRef(OperationRef.Kind.CAPTURE, checkout, seller, 1);
        return new GatewayCall(ref, GatewayNumber.BY_HASH, 1, 500, "USD", hold, GatewayCall.PLAIN);
    }

    @Test
    void callsOfAnySizeReadBack() {
        List<GatewayCall> calls = IntStream.range(0, 300)
                .mapToObj(i -> capture("c" + i, "s", "h".repeat(10 * i)))
                .toList();
        List<PackedCall> packed =
                calls.stream().map(call -> PackedCall.of(call, scratch)).toList();
        assertThat(packed).map(PackedCall::call).isEqualTo(calls);
    }

    @Test
    void idsWithOneHashNameDifferentCalls() {
        var packed = PackedCall.of(capture("Aa", "Aa", "h"), scratch);
        assertThat(packed.isNamedBy(capture("Aa", "Aa", "h").ref())).isTrue();
        assertThat(List.of(
                        capture("BB", "Aa", "h").ref(), capture("Aa", "BB", "h").ref()))
                .allMatch(ref -> ref.hashCode() == packed.hashCode())
                .noneMatch(packed::isNamedBy);
    }
}
