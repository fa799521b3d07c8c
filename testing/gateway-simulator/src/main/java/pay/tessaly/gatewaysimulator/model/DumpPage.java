package pay.tessaly.gatewaysimulator.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A page of the gateway's true record, and its binary form.
 *
 * @param more whether another page follows
 */
public record DumpPage(List<OperationRecord> operations, boolean more) {
    private static final int VERSION = 1;
    private static final OperationType[] TYPES = OperationType.values();
    private static final OperationStatus[] STATUSES = OperationStatus.values();

    public byte[] encode() {
        ByteBuf output = Unpooled.buffer(1 + 160 * operations.size());
        output.writeByte(VERSION).writeBoolean(more);
        for (OperationRecord each : operations) {
            writeText(output, each.id());
            output.writeByte(each.type().ordinal())
                    .writeByte(each.status().ordinal())
                    .writeBoolean(each.issuerDeclined())
                    .writeLong(each.amount());
            writeText(output, each.currency());
            writeText(output, each.parent());
            writeText(output, each.checkout());
            writeText(output, each.seller());
            writeText(output, each.payout());
            writeText(output, each.refund());
            output.writeLong(each.createdUs())
                    .writeLong(each.decidedUs())
                    .writeLong(each.workEndUs())
                    .writeBoolean(each.faulted());
        }
        byte[] page = ByteBufUtil.getBytes(output);
        output.release();
        return page;
    }

    public static DumpPage decode(byte[] page) {
        ByteBuf input = Unpooled.wrappedBuffer(page);
        int version = input.readByte();
        if (version != VERSION) {
            throw new IllegalArgumentException("The gateway's dump has version " + version + "; expected " + VERSION);
        }
        boolean more = input.readBoolean();
        List<OperationRecord> operations = new ArrayList<>();
        while (input.isReadable()) {
            operations.add(new OperationRecord(
                    Objects.requireNonNull(readText(input)),
                    TYPES[input.readByte()],
                    STATUSES[input.readByte()],
                    input.readBoolean(),
                    input.readLong(),
                    Objects.requireNonNull(readText(input)),
                    readText(input),
                    readText(input),
                    readText(input),
                    readText(input),
                    readText(input),
                    input.readLong(),
                    input.readLong(),
                    input.readLong(),
                    input.readBoolean()));
        }
        return new DumpPage(operations, more);
    }

    private static void writeText(ByteBuf output, @Nullable String text) {
        if (text == null) {
            output.writeShort(-1);
        } else {
            byte[] bytes = text.getBytes(UTF_8);
            output.writeShort(bytes.length).writeBytes(bytes);
        }
    }

    private static @Nullable String readText(ByteBuf input) {
        int length = input.readShort();
        return length < 0 ? null : input.readCharSequence(length, UTF_8).toString();
    }
}
