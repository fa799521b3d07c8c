package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** The definite end of one attempt. There is no value for a timeout or an error, since those settle nothing. */
public record Outcome(OperationRef ref, Result result, String operation) implements Encodable {
    public enum Result {
        SUCCEEDED,
        DECLINED,
        /** The key has moved no money and provably never can, so the step goes on under a new one. */
        KEY_DEAD;

        static final List<Result> ALL = List.of(values());
    }

    @Override
    public void write(Encoder out) {
        ref.write(out);
        out.choice(result).text(operation);
    }

    public static Outcome read(Decoder in) {
        return new Outcome(OperationRef.read(in), in.choice(Result.ALL), in.text());
    }
}
