package pay.tessaly.engine.gateway;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * Looks for an operation whose saga a restore has lost, and with it the choice of its gateway. It may be at any, so it
 * counts as absent only if each has said so.
 *
 * @param asksRetired false once the restore is finished, so that a closed account doesn't stop payouts for good
 */
public record EveryGateway(Gateways gateways, boolean asksRetired) {
    private static final long MAX_WAIT_MS = 100;

    private record Answer(GatewayResult result, List<GatewayOperation> operations) {}

    /** Whether this reactor's searches are queuing up behind a rate limit. */
    public boolean isBehind() {
        return gateways.roster().all().stream()
                .anyMatch(entry -> gateways.at(entry.place()).readWaitMs() > MAX_WAIT_MS);
    }

    /** Like {@link Gateway#searchAny}. Of a payout that several have, it gives the operations of the one that has got furthest. */
    public void search(OperationRef ref, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        find(ref, (gateway, done) -> gateway.searchAny(ref, done), then);
    }

    /** The same for an operation that is known by its id. */
    public void search(OperationRef ref, String operation, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        find(ref, (gateway, done) -> gateway.readWithTerms(ref, operation, done), then);
    }

    private void find(
            OperationRef ref,
            BiConsumer<Gateway, BiConsumer<GatewayResult, List<GatewayOperation>>> ask,
            BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        askEach(
                (place, done) -> ask.accept(
                        gateways.at(place).gateway(),
                        (result, found) -> done.accept(new Answer(
                                result,
                                found.stream()
                                        .map(each -> each.at(GatewayNumber.at(
                                                place, gateways.roster().count())))
                                        .toList()))),
                answers -> {
                    Answer best = answers.stream()
                            .filter(answer -> !answer.operations.isEmpty())
                            .max(Comparator.comparing(
                                    answer -> Collections.max(answer.operations, GatewayOperation.FURTHEST_LAST),
                                    GatewayOperation.FURTHEST_LAST))
                            .orElse(answers.getFirst());
                    Answer unsure = answers.stream()
                            .filter(answer ->
                                    answer.operations.isEmpty() && answer.result != GatewayResult.Nothing.NOT_FOUND)
                            .findFirst()
                            .orElse(best);
                    boolean givesAll = !unsure.operations.isEmpty() && ref.kind() != OperationRef.Kind.PAYOUT;
                    then.accept(
                            unsure.result,
                            givesAll
                                    ? answers.stream()
                                            .flatMap(answer -> answer.operations.stream())
                                            .toList()
                                    : unsure.operations);
                });
    }

    /** Like {@link Gateway#readAny}. */
    public void read(OperationRef ref, String operation, Consumer<GatewayResult> then) {
        askEach(
                (place, done) -> gateways.at(place)
                        .gateway()
                        .readAny(ref, operation, result -> done.accept(new Answer(result, List.of()))),
                answers -> then.accept(answers.stream()
                        .map(Answer::result)
                        .filter(result -> result.isOperation() || !result.isAnswer())
                        .findFirst()
                        .orElse(answers.getFirst().result)));
    }

    /** @param then gets the answers in the order of their places */
    private void askEach(BiConsumer<Integer, Consumer<Answer>> ask, Consumer<List<Answer>> then) {
        List<GatewayEntry> all = gateways.roster().all();
        List<GatewayEntry> inUse = all.stream()
                .filter(entry -> asksRetired ? entry.state() != GatewayEntry.State.CLOSED : !entry.isRetired())
                .toList();
        List<GatewayEntry> asked = inUse.isEmpty() ? all : inUse;
        Map<Integer, Answer> answers = new TreeMap<>();
        asked.stream()
                .map(GatewayEntry::place)
                .forEach(place -> gateways.at(place)
                        .readInTurn(observer -> ask.accept(place, answer -> {
                            observer.accept(answer.result);
                            answers.put(place, answer);
                            if (answers.size() == asked.size()) {
                                then.accept(List.copyOf(answers.values()));
                            }
                        })));
    }
}
