package pay.tessaly.money.reconcile;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.money.checkout.Correction;

/** The finished checkouts that a command of reconciliation may read if it is applied next, and so must enclose. */
public record CheckoutsRead(Reconciliation state) {
    public Stream<String> by(ReconcileCommand command) {
        return switch (command) {
            case ReconcileCommand.Advance advance -> byAdvance(advance.found());
            case ReconcileCommand.TakeBack fact -> Stream.of(fact.parent().owner());
            case ReconcileCommand.TakeFailureRow row -> Stream.of(row.parent().owner());
            case ReconcileCommand.Reinstate record -> Stream.of(record.checkout());
            case ReconcileCommand.Correct(Correction correction) -> Stream.of(correction.checkout());
            case ReconcileCommand.Told(int count) ->
                state.toldBy(count).stream()
                        .filter(LateFact::isSilent)
                        .map(fact -> fact.booked().checkout());
            case ReconcileCommand.Resolve _,
                    ReconcileCommand.ResolveUnknown _,
                    ReconcileCommand.BookRow _,
                    ReconcileCommand.FailedElsewhere _,
                    ReconcileCommand.PairResolved _,
                    ReconcileCommand.StartSeries _,
                    ReconcileCommand.PostAgain _,
                    ReconcileCommand.TickRows _,
                    ReconcileCommand.TellGatewaysApart _,
                    ReconcileCommand.Mended _,
                    ReconcileCommand.SaveSeen _,
                    ReconcileCommand.SavePosition _ -> Stream.empty();
        };
    }

    public Stream<String> byAdvance(List<Difference> found) {
        return found.stream()
                .filter(each -> new Failures(state).savedOf(each) != null)
                .map(Difference::owner);
    }
}
