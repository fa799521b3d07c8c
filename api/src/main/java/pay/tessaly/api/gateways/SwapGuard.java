package pay.tessaly.api.gateways;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fanout;
import pay.tessaly.api.Problem;
import pay.tessaly.engine.gateway.AccountReader;
import pay.tessaly.engine.gateway.AccountReader.Account;
import pay.tessaly.engine.gateway.AccountReader.Reading;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.OpenHolds;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.money.saga.Saga;

/** Lets a gateway's address or key change only within its account, and gives no account two names. Either could move money twice. */
record SwapGuard(Exchange exchange, GatewayLinks links) {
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
                Account found = reading.account();
                Account own = accounts().recordedAt(before.place());
                if (found != null && (!own.isKnown() || own.mayBe(found))) {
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

    private void checkAccount(@Nullable GatewayEntry before, GatewayEntry after, Runnable then) {
        if (before != null && links.leadAlike(before, after)) {
            then.run();
            return;
        }
        othersThan(after).forEach(other -> refuseIfTwin(other, links.leadAlike(other, after)));
        read(after, reading -> {
            Account found = reading.account();
            Runnable ifItMayChange = () -> requireNoTwin(after, found, then);
            if (reading.refusesKey()) {
                throw Problem.invalid("key", "is refused by the gateway");
            } else if (before == null) {
                ifItMayChange.run();
            } else if (accounts().recordedAt(before.place()).isKnown()) {
                requireSame(accounts().recordedAt(before.place()), reading);
                ifItMayChange.run();
            } else {
                read(before, old -> compare(before, old, after, reading, ifItMayChange));
            }
        });
    }

    /** For a gateway with no mark on record. If nothing has settled there, only its holds tell it from another. */
    private void compare(GatewayEntry before, Reading old, GatewayEntry after, Reading reading, Runnable then) {
        Account own = old.account();
        if (own != null && own.isKnown()) {
            requireSame(own, reading);
            then.run();
            return;
        }
        if (old.refusesKey() && GatewayLinks.isSame(links.urlOf(before), links.urlOf(after))) {
            // An authorization that was never answered can't end without another key.
            new OpenHolds(exchange.reactor())
                    .only(hold -> !hold.id().isEmpty())
                    .find(
                            before.place(),
                            found -> exchange.run(() -> found.ifPresentOrElse(
                                    hold -> requireHold(
                                            after, reading, hold.ref().owner(), then),
                                    then)),
                            () -> exchange.run(() -> {
                                throw Problem.unavailable("a shard has yet to say what is open at this gateway");
                            }));
            return;
        }
        OpenWork.find(
                exchange,
                before.place(),
                /* takesAnyPast= */ true,
                then,
                saga -> requireHold(after, reading, saga, then));
    }

    private void requireHold(GatewayEntry after, Reading reading, String saga, Runnable then) {
        requireRead(reading);
        accounts()
                .findHold(
                        after,
                        Saga.hasOwner(saga) ? Saga.ownerOf(saga) : saga,
                        isShown -> exchange.run(() -> {
                            if (!isShown) {
                                throw new Problem(
                                        409,
                                        "other_account",
                                        "nothing has settled at this gateway yet, and this url and key don't show the open payment "
                                                + saga);
                            }
                            then.run();
                        }));
    }

    private static void requireSame(Account own, Reading reading) {
        if (!own.mayBe(requireRead(reading))) {
            throw new Problem(
                    409,
                    "other_account",
                    "this url and key lead to another settlement feed than the gateway's; add that account under a new name");
        }
    }

    private static Account requireRead(Reading reading) {
        Account found = reading.account();
        if (found == null) {
            throw Problem.unavailable(
                    "no settlement feed answers at this url, so nothing shows that it is the same account");
        }
        return found;
    }

    /** A mark goes on record only some seconds after the first row, so a gateway that has none is asked. */
    private void requireNoTwin(GatewayEntry entry, @Nullable Account found, Runnable then) {
        if (found == null || !found.isKnown()) {
            then.run();
            return;
        }
        Fanout.forEach(
                othersThan(entry),
                (other, done) -> {
                    Account recorded = accounts().recordedAt(other.place());
                    refuseIfTwin(other, found.isSurely(recorded));
                    if (recorded.reference().isEmpty()) {
                        read(other, reading -> {
                            refuseIfTwin(other, found.isSurely(reading.account()));
                            done.run();
                        });
                    } else {
                        done.run();
                    }
                },
                then);
    }

    private List<GatewayEntry> othersThan(GatewayEntry entry) {
        return GatewayRoster.of(exchange.placement()).all().stream()
                .filter(other -> other.place() != entry.place())
                .toList();
    }

    private static void refuseIfTwin(GatewayEntry other, boolean isSameAccount) {
        if (isSameAccount) {
            throw new Problem(409, "same_account", "this account is already the gateway " + other.name());
        }
    }

    private void read(GatewayEntry entry, Consumer<Reading> then) {
        accounts().read(entry, reading -> exchange.run(() -> then.accept(reading)));
    }

    private AccountReader accounts() {
        return new AccountReader(exchange.reactor(), links);
    }
}
