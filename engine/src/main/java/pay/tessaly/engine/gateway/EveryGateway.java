package pay.tessaly.engine.gateway;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * Looks for an operation whose saga a restore has lost, and with it the choice of its gateway. A checkout is at the one that its
 * id hashes to. A payout may be at any, so it counts as absent only if each has said so.
 */
public record EveryGateway(Gateways gateways) {
    private record Answer(GatewayResult result, List<GatewayOperation> operations) {}

    /** Like {@link Gateway#searchAny}. If several have operations, it gives those of the one that has got furthest. */
    public void search(OperationRef ref, BiConsumer<GatewayResult, List<GatewayOperation>> then) {
        askEach(
                ref,
                (place, done) -> gateways.at(place)
                        .gateway()
                        .searchAny(
                                ref,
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
                    then.accept(unsure.result, unsure.operations);
                });
    }

    /** Like {@link Gateway#readAny}. */
    public void read(OperationRef ref, String operation, Consumer<GatewayResult> then) {
        askEach(
                ref,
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
    private void askEach(OperationRef ref, BiConsumer<Integer, Consumer<Answer>> ask, Consumer<List<Answer>> then) {
        if (ref.kind() != OperationRef.Kind.PAYOUT) {
            ask.accept(
                    GatewayNumber.BY_HASH.place(ref.owner(), gateways.roster().founded()),
                    answer -> then.accept(List.of(answer)));
            return;
        }
        int count = gateways.roster().count();
        Map<Integer, Answer> answers = new TreeMap<>();
        IntStream.range(0, count)
                .forEach(place -> ask.accept(place, answer -> {
                    answers.put(place, answer);
                    if (answers.size() == count) {
                        then.accept(List.copyOf(answers.values()));
                    }
                }));
    }
}
