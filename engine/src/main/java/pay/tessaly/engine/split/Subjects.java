package pay.tessaly.engine.split;

import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.checkout.CheckoutCommand;

/** The checkout that a call to a checkout shard is about, as a key that starts with its id, or null if it is about none. */
public final class Subjects {
    private Subjects() {}

    public static @Nullable String of(CheckoutCommand command) {
        return switch (command) {
            case CheckoutCommand.Submit submit -> submit.id();
            case CheckoutCommand.Settle settle -> settle.outcome().ref().owner();
            case CheckoutCommand.KeySpoiled spoiled -> spoiled.ref().owner();
            case CheckoutCommand.Captured captured -> captured.id();
            case CheckoutCommand.Signal signal -> signal.id();
            case CheckoutCommand.CaptureLeg leg -> leg.id();
            case CheckoutCommand.CancelLeg leg -> leg.id();
            case CheckoutCommand.Challenged asked -> asked.ref().owner();
            case CheckoutCommand.FailOver asked -> asked.ref().owner();
            case CheckoutCommand.Attempt asked -> asked.id();
            case CheckoutCommand.Resume resume -> resume.id();
            case CheckoutCommand.PassedInTime passed -> passed.id();
            case CheckoutCommand.Undo undo -> undo.id();
            case CheckoutCommand.OfRestore restoring -> restoring.command().subject();
            case CheckoutCommand.WatchHold watch -> watch.id();
            case CheckoutCommand.EndHoldWatch watch -> watch.id();
            case CheckoutCommand.AskRefund refund -> refund.checkout();
            case CheckoutCommand.TryRefund refund -> refund.asked().checkout();
            case CheckoutCommand.RefundAll refund -> refund.checkout();
            case CheckoutCommand.Divide divide -> divide.checkout();
            case CheckoutCommand.Allocate allocate -> allocate.asked().checkout();
            case CheckoutCommand.Posted _, CheckoutCommand.WakeDue _, CheckoutCommand.Park _ -> null;
        };
    }

    public static @Nullable String of(Query query) {
        return switch (query) {
            case Query.Find find -> find.key();
            case Query.AwaitLeg leg -> leg.checkout();
            case Query.OwedSales owed -> owed.checkout();
            case Query.Inspect(InspectionQuery.FailedLate asked) -> asked.id();
            case Query.Inspect(InspectionQuery.PreviewRefunds asked) -> asked.id();
            case Query.Inspect(InspectionQuery asked) -> asked instanceof InspectionQuery.One one ? one.id() : null;
            case Query.SellerTotals _,
                    Query.ShardTotals _,
                    Query.OpenAt _,
                    Query.OfLedger _,
                    Query.OfFinance _,
                    Query.JournalFrom _,
                    Query.JournalBetween _ -> null;
        };
    }

    public static @Nullable String of(Instruction instruction) {
        return switch (instruction) {
            case Instruction.AdmitAhead ahead -> ahead.key();
            case Instruction.Trace trace -> trace.key();
            case Instruction.Settle settle -> settle.asked().ref().owner();
            case Instruction.Refused refused -> refused.refusal().ref().owner();
            case Instruction.Cut _,
                    Instruction.DateCalls _,
                    Instruction.Brief _,
                    Instruction.OfRecovery _,
                    Instruction.Verify _ -> null;
        };
    }
}
