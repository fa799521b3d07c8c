package pay.tessaly.engine.leader;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.admission.ShardAdmission;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentMethod;
import pay.tessaly.money.saga.GatewayNumber;

/** Chooses a new order's gateway: the first in its order of preference that is active, healthy and has room for it. */
record OrderPlacement(Gateways gateways, ShardAdmission admission, Loop loop) {
    private static final Answer NO_PROFILE = new Answer.NotYet(
            "the card gateway has yet to state its profile, or the upgrade that it needs is unfinished");
    private static final Answer NO_GATEWAY = Answer.unavailable("no gateway of this order is both active and healthy");

    /** @param refusal null if the order is admitted */
    record Choice(int place, @Nullable Answer refusal) {}

    Choice admit(String id, Order order, FeatureLevel level) {
        Choice choice = order.paymentMethods().isEmpty() ? admitPlain(id, order, level) : admitListed(id, order, level);
        return NO_GATEWAY.equals(choice.refusal)
                        && placesOf(order, gateways.roster()).allMatch(gateways.roster()::isRetired)
                ? new Choice(choice.place, SagaScreen.RETIRED)
                : choice;
    }

    /** Every gateway that the order may go to. */
    static IntStream placesOf(Order order, GatewayRoster roster) {
        return order.paymentMethods().isEmpty()
                ? IntStream.range(0, roster.founded())
                : order.paymentMethods().stream().mapToInt(PaymentMethod::place);
    }

    private Choice admitListed(String id, Order order, FeatureLevel level) {
        Answer refusal = NO_GATEWAY;
        for (PaymentMethod method : order.paymentMethods()) {
            if (!order.needsCard() || takesOrder(method.place(), level)) {
                Choice choice = admitAt(method.place(), id, order, level);
                if (choice.refusal == null) {
                    return choice;
                }
                refusal = choice.refusal;
            }
        }
        return new Choice(0, refusal);
    }

    /** If none is healthy, it waits at one that is active. Each order tries the others from another start, so that they share the load. */
    private Choice admitPlain(String id, Order order, FeatureLevel level) {
        GatewayRoster roster = gateways.roster();
        int count = roster.founded();
        int usual = roster.placeOf(GatewayNumber.BY_HASH, id);
        if (!level.atLeast(FeatureLevel.V0_5)
                || (count == 1 ? roster.isActive(usual) : takesOrder(usual, level))
                || !order.needsCard()) {
            return admitAt(usual, id, order, level);
        }
        int waitsAt = roster.isActive(usual) ? usual : -1;
        for (int turn = 0; turn < count - 1; turn++) {
            int place = (usual + 1 + (Math.floorMod(id.hashCode(), count - 1) + turn) % (count - 1)) % count;
            if (takesOrder(place, level)) {
                return admitAt(place, id, order, level);
            }
            waitsAt = waitsAt < 0 && roster.isActive(place) ? place : waitsAt;
        }
        return waitsAt < 0 ? new Choice(usual, NO_GATEWAY) : admitAt(waitsAt, id, order, level);
    }

    private boolean takesOrder(int place, FeatureLevel level) {
        return gateways.roster().isActive(place)
                && gateways.canPlanAt(place, level)
                && gateways.at(place).health().takesOrder(loop.nowMs());
    }

    private Choice admitAt(int place, String id, Order order, FeatureLevel level) {
        String fault = gateways.at(place).health().fault();
        if (!fault.isEmpty() && order.needsCard()) {
            return new Choice(place, Answer.unavailable(fault));
        }
        if (order.needsCard() && !gateways.canPlanAt(place, level)) {
            return new Choice(place, NO_PROFILE);
        }
        return new Choice(
                place,
                admission.checkout(
                        id,
                        order,
                        hasOneCapture(order, place),
                        gateways.at(place).budget()));
    }

    boolean hasOneCapture(Order order, int place) {
        return gateways.allowsOneCaptureOnly(place) && order.needsCard();
    }
}
