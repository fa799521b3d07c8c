package pay.tessaly.engine.gateway;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import pay.tessaly.base.Encoder;

/** Has the CSV parser write its records one after another into one buffer. */
final class CellWriter extends AbstractBaseCsvCallbackHandler<Cells> {
    private final Encoder out;
    private int start;
    private boolean hasQuotes;

    CellWriter(Encoder out) {
        this.out = out;
    }

    /** Whether it has met a quoted cell. */
    boolean hasQuotes() {
        return hasQuotes;
    }

    @Override
    protected void handleBegin(long line) {
        start = out.size();
    }

    @Override
    protected void handleField(int index, char[] chars, int offset, int length, boolean isQuoted) {
        hasQuotes |= isQuoted;
        out.text(chars, offset, length);
    }

    @Override
    protected Cells buildRecord() {
        return new Cells(out.array(), start, out.size());
    }
}
