package pay.tessaly.api.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.api.AdminActs;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.recovery.RecoveryQuery;

/**
 * The refunds and payouts that an operator asks to have failed, by their keys.
 *
 * @param waiting those that the gateway hasn't shown, and that are still open
 * @param failed those that have failed without reaching the gateway
 */
record UnsentTransfers(Set<String> waiting, Set<String> failed) {
    private static final List<String> KINDS = List.of(RecoveryQuery.FindUnsent.REFUND, RecoveryQuery.FindUnsent.PAYOUT);

    /** @param ids none for all that are unsent. Unless each names just one that is unsent or failed, none is failed */
    static void fail(Exchange exchange, List<String> ids, UnfiledActs unfiled, Consumer<UnsentTransfers> then) {
        ask(exchange, ids.stream().flatMap(UnsentTransfers::namesOf).toList(), false, found -> {
            List<String> names = ids.stream().map(found::require).toList();
            if (found.waiting.isEmpty()) {
                then.accept(found);
                return;
            }
            exchange.noteEffect();
            new AdminActs(exchange)
                    .record(
                            unfiled,
                            () -> ask(exchange, names, true, now -> {
                                names.forEach(now::require);
                                then.accept(now);
                            }));
        });
    }

    /** Without the prefix of its kind, if it has one. */
    static String keyOf(String id) {
        return KINDS.stream()
                .filter(id::startsWith)
                .findFirst()
                .map(kind -> id.substring(kind.length()))
                .orElse(id);
    }

    private static Stream<String> namesOf(String id) {
        return keyOf(id).equals(id) ? KINDS.stream().map(kind -> kind + id) : Stream.of(id);
    }

    private static void ask(Exchange exchange, List<String> keys, boolean fails, Consumer<UnsentTransfers> then) {
        var query = new Instruction.OfRecovery(new RecoveryQuery.FindUnsent(keys, fails));
        new AllShards(exchange).readEach(query, answers -> {
            var found = new UnsentTransfers(new HashSet<>(), new HashSet<>());
            for (Decoder answer : answers) {
                found.waiting.addAll(answer.list(Decoder::text));
                found.failed.addAll(answer.list(Decoder::text));
            }
            then.accept(found);
        });
    }

    private String require(String id) {
        List<String> names = namesOf(id)
                .filter(name -> waiting.contains(name) || failed.contains(name))
                .toList();
        if (names.isEmpty()) {
            throw new Problem(
                    409,
                    "not_unsent",
                    id + " is no unsent refund or payout: it is unknown, has ended, or has gone to the gateway");
        }
        if (names.size() > 1) {
            throw Problem.invalid(
                    "ids", "has one that is both a refund and a payout; write " + String.join(" or ", names));
        }
        return names.getFirst();
    }
}
