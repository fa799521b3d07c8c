package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;

/**
 * The cluster's gateways by their places: those of {@code --gateway}, and then the ones that were added. It only grows.
 *
 * @param founded how many are of {@code --gateway}. Only those are ever chosen {@link GatewayNumber#BY_HASH by a hash}
 */
public record GatewayRoster(List<GatewayEntry> all, int founded) {
    /** None is added to this many. Each node polls every one, and each shard follows its feed. */
    public static final int MAX_GATEWAYS = 100;

    private static final Function<Placement, GatewayRoster> READER = GatewayRoster::read;

    public static GatewayRoster of(Placement placement) {
        return placement.derive(READER);
    }

    private static GatewayRoster read(Placement placement) {
        return in(placement.settings());
    }

    public static GatewayRoster in(Map<String, String> settings) {
        int founded = GatewaySettings.count(settings);
        List<GatewayEntry> all = new ArrayList<>();
        for (int place = 0; place < founded || GatewayEntry.BY_PLACE.at(place).isSetIn(settings); place++) {
            all.add(GatewayEntry.BY_PLACE.at(place).findIn(settings).orElse(GatewayEntry.ofFlag(place)));
        }
        return new GatewayRoster(List.copyOf(all), founded);
    }

    public int count() {
        return all.size();
    }

    /** Null for one that this node has yet to hear of. */
    public @Nullable GatewayEntry at(int place) {
        return place < all.size() ? all.get(place) : null;
    }

    /** One of {@code --gateway} also keeps the name that it had at first. */
    public @Nullable GatewayEntry named(String name) {
        for (GatewayEntry entry : all) {
            if (entry.name().equals(name)) {
                return entry;
            }
        }
        return all.stream()
                .limit(founded)
                .filter(entry -> GatewayEntry.usualName(entry.place()).equals(name))
                .findFirst()
                .orElse(null);
    }

    /** @param owner the checkout, or a payout's seller */
    public int placeOf(GatewayNumber gateway, String owner) {
        return gateway.place(owner, founded);
    }

    public String nameAt(int place) {
        return place < all.size() ? all.get(place).name() : GatewayEntry.usualName(place);
    }

    public String nameOf(GatewayNumber gateway, String owner) {
        return nameAt(placeOf(gateway, owner));
    }

    public boolean isRetired(int place) {
        return place < all.size() && all.get(place).isRetired();
    }

    public boolean isClosed(int place) {
        return place < all.size() && all.get(place).state() == GatewayEntry.State.CLOSED;
    }

    public GatewaySet retired() {
        return all.stream()
                .filter(GatewayEntry::isRetired)
                .map(GatewayEntry::place)
                .reduce(GatewaySet.NONE, GatewaySet::with, GatewaySet::with);
    }

    /** Those that a payout may go to, if it asks for this one, or for none. */
    public List<GatewayEntry> payers(GatewayNumber wanted) {
        return all.stream()
                .filter(entry -> !entry.isRetired()
                        && (!wanted.isRecorded() || entry.number().equals(wanted)))
                .toList();
    }

    public boolean isActive(int place) {
        return place < all.size() && all.get(place).state() == GatewayEntry.State.ACTIVE;
    }
}
