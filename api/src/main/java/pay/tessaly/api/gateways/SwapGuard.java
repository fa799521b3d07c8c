package pay.tessaly.api.gateways;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.engine.gateway.BindingCheck;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.ProfileReading;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.legacy.RecordedIdentity;
import pay.tessaly.engine.recovery.LaterGateways;

/** Lets a gateway's address or key change only within its account, and gives no account two names. Either could move money twice. */
final class SwapGuard {
    private final Exchange exchange;
    private final GatewayLinks links;

    /** Null unless the request has read it. */
    private @Nullable StatedProfile stated;

    private boolean isUnproved;

    SwapGuard(Exchange exchange, GatewayLinks links) {
        this.exchange = exchange;
        this.links = links;
    }

    /** @param before null for a new gateway */
    void check(@Nullable GatewayEntry before, GatewayEntry after, Runnable then) {
        if (after.state() == GatewayEntry.State.CLOSED && (before == null || before.state() != after.state())) {
            if (before == null || !LaterGateways.mayBeClosed(before, exchange.placement())) {
                throw new Problem(
                        409,
                        "gateway_in_use",
                        "only a retired gateway can be closed, and during a restore only one that was retired in the backup");
            }
            read(after, reading -> {
                if (isStillOpen(before, reading)) {
                    throw new Problem(
                            409,
                            "account_open",
                            "this gateway's account still answers, so a restore must search it; retire it instead");
                }
                checkAccount(before, after, then);
            });
        } else {
            checkAccount(before, after, then);
        }
    }

    /** A second name for an account can be closed, since a restore searches the account under its first. */
    private boolean isStillOpen(GatewayEntry gateway, ProfileReading reading) {
        GatewayAccounts accounts = GatewayAccounts.of(exchange.placement());
        String own = accounts.accountAt(gateway.place());
        return switch (reading) {
            case ProfileReading.Served(StatedProfile found) ->
                own == null
                        ? accounts.otherNameOf(found.account(), gateway.place()).isEmpty()
                        : own.equals(found.account());
            case ProfileReading.Missing _, ProfileReading.None _ -> false;
        };
    }

    private void checkAccount(@Nullable GatewayEntry before, GatewayEntry after, Runnable then) {
        if (before != null && links.leadAlike(before, after)) {
            then.run();
            return;
        }
        // One from an earlier release may not be bound yet.
        GatewayRoster.of(exchange.placement()).all().stream()
                .filter(other -> other.place() != after.place() && links.leadAlike(other, after))
                .findFirst()
                .ifPresent(SwapGuard::refuseTwin);
        read(after, reading -> {
            if (before == null && reading == ProfileReading.None.OUTAGE) {
                // It gets no call until it has answered, and the nodes have bound it.
                then.run();
                return;
            }
            StatedProfile found = require(reading);
            stated = found;
            boolean isUnbound = !binding(exchange.placement(), after).isEmpty();
            if (before != null && isUnbound) {
                RecordedIdentity.compare(
                        exchange.reactor(),
                        links,
                        after,
                        found.account(),
                        verdict -> exchange.run(() -> goOnIfItFits(verdict, then)));
            } else {
                then.run();
            }
        });
    }

    private static StatedProfile require(ProfileReading reading) {
        return switch (reading) {
            case ProfileReading.Served(StatedProfile found) -> found;
            case ProfileReading.Missing missing -> throw Problem.invalid("url", missing.advice());
            case ProfileReading.None.KEY_REFUSED -> throw Problem.invalid("key", "is refused by the gateway");
            case ProfileReading.None.OUTAGE ->
                throw Problem.unavailable("no profile answers at this url, so nothing shows which account it is");
        };
    }

    private void goOnIfItFits(BindingCheck.Verdict verdict, Runnable then) {
        if (verdict.fit() == BindingCheck.Fit.UNKNOWN) {
            throw Problem.unavailable("nothing shows yet that this url and key lead to the gateway's account");
        }
        if (verdict.fit() == BindingCheck.Fit.DIFFERS) {
            throw new Problem(409, "other_account", "this url " + verdict.why());
        }
        isUnproved = verdict.fit() == BindingCheck.Fit.UNPROVED;
        then.run();
    }

    /**
     * The settings that bind the gateway to the account that it has stated, unless it is bound already. They are saved with its entry.
     *
     * @throws Problem if the gateway is bound to another account, or the account to another gateway
     */
    Map<String, String> binding(Placement placement, GatewayEntry gateway) {
        if (stated == null) {
            return Map.of();
        }
        GatewayAccounts accounts = GatewayAccounts.of(placement);
        String own = accounts.accountAt(gateway.place());
        if (own != null && !own.equals(stated.account())) {
            throw new Problem(
                    409,
                    "other_account",
                    "this url and key lead to the account %s, and the gateway's is %s; add that account under a new name"
                            .formatted(stated.account(), own));
        }
        accounts.otherNameOf(stated.account(), gateway.place()).ifPresent(SwapGuard::refuseTwin);
        if (own != null) {
            return Map.of();
        }
        long wallMs = exchange.reactor().loop().wallMs();
        return Setting.together(
                GatewayAccounts.binding(gateway.place(), stated),
                isUnproved ? GatewayAccounts.unproved(gateway.place(), wallMs) : Map.of());
    }

    private static void refuseTwin(GatewayEntry other) {
        throw new Problem(409, "same_account", "this account is already the gateway " + other.name());
    }

    private void read(GatewayEntry entry, Consumer<ProfileReading> then) {
        ProfileReading.take(exchange.reactor(), links, entry, reading -> exchange.run(() -> then.accept(reading)));
    }
}
