package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.Base64Variant;
import tools.jackson.core.ErrorReportConfiguration;
import tools.jackson.core.JsonEncoding;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteCapability;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.TreeNode;
import tools.jackson.core.Version;
import tools.jackson.core.base.GeneratorBase;
import tools.jackson.core.io.ContentReference;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.util.BufferRecycler;
import tools.jackson.core.util.JacksonFeatureSet;

/** Jackson's interface for writing, on a {@link JsonBuffer}. Each thread uses one again and again. */
final class JsonWriter extends GeneratorBase {
    private static final int MAX_KEPT_BYTES = 64 << 10;
    private static final ThreadLocal<JsonWriter> OWN = ThreadLocal.withInitial(JsonWriter::new);

    private final JsonBuffer out = new JsonBuffer();
    private boolean isBusy;

    private JsonWriter() {
        super(
                ObjectWriteContext.empty(),
                new IOContext(
                        StreamReadConstraints.defaults(),
                        StreamWriteConstraints.defaults(),
                        ErrorReportConfiguration.defaults(),
                        new BufferRecycler(),
                        ContentReference.unknown(),
                        false,
                        JsonEncoding.UTF8),
                0);
    }

    /** A writer is half-way through an object if its fields threw, or are themselves making one. Another then takes its place. */
    static byte[] object(Consumer<JsonGenerator> fields) {
        JsonWriter writer = OWN.get();
        if (writer.isBusy) {
            OWN.remove();
            writer = OWN.get();
        }
        writer.isBusy = true;
        fields.accept(writer.writeStartObject());
        writer.writeEndObject();
        writer.isBusy = false;
        if (writer.out.size() > MAX_KEPT_BYTES) {
            OWN.remove();
        }
        return writer.out.take();
    }

    @Override
    public JsonGenerator writeStartObject() {
        out.open('{');
        return this;
    }

    @Override
    public JsonGenerator writeStartObject(Object source) {
        return writeStartObject();
    }

    @Override
    public JsonGenerator writeEndObject() {
        out.close('}');
        return this;
    }

    @Override
    public JsonGenerator writeStartArray() {
        out.open('[');
        return this;
    }

    @Override
    public JsonGenerator writeStartArray(Object source) {
        return writeStartArray();
    }

    @Override
    public JsonGenerator writeEndArray() {
        out.close(']');
        return this;
    }

    @Override
    public JsonGenerator writeName(String name) {
        out.name(name);
        return this;
    }

    @Override
    public JsonGenerator writePropertyId(long id) {
        return writeName(Long.toString(id));
    }

    @Override
    public JsonGenerator writeString(@Nullable String text) {
        if (text == null) {
            return writeNull();
        }
        out.string(text);
        return this;
    }

    @Override
    public JsonGenerator writeString(char[] text, int from, int length) {
        return writeString(new String(text, from, length));
    }

    @Override
    public JsonGenerator writeUTF8String(byte[] text, int from, int length) {
        return writeString(new String(text, from, length, UTF_8));
    }

    @Override
    public JsonGenerator writeRawUTF8String(byte[] escaped, int from, int length) {
        return literal('"' + new String(escaped, from, length, UTF_8) + '"');
    }

    @Override
    public JsonGenerator writeBinary(Base64Variant base64, byte[] data, int from, int length) {
        return writeString(base64.encode(Arrays.copyOfRange(data, from, from + length)));
    }

    @Override
    public JsonGenerator writeNumber(short value) {
        out.number(value);
        return this;
    }

    @Override
    public JsonGenerator writeNumber(int value) {
        out.number(value);
        return this;
    }

    @Override
    public JsonGenerator writeNumber(long value) {
        out.number(value);
        return this;
    }

    @Override
    public JsonGenerator writeNumber(float value) {
        return Float.isFinite(value) ? literal(value) : writeString(Float.toString(value));
    }

    @Override
    public JsonGenerator writeNumber(double value) {
        return Double.isFinite(value) ? literal(value) : writeString(Double.toString(value));
    }

    @Override
    public JsonGenerator writeNumber(@Nullable BigInteger value) {
        return literal(value);
    }

    @Override
    public JsonGenerator writeNumber(@Nullable BigDecimal value) {
        return literal(value);
    }

    @Override
    public JsonGenerator writeNumber(@Nullable String value) {
        return literal(value);
    }

    @Override
    public JsonGenerator writeBoolean(boolean value) {
        return literal(value);
    }

    @Override
    public JsonGenerator writeNull() {
        return literal(null);
    }

    @Override
    public JsonGenerator writePOJO(@Nullable Object value) {
        out.value(Json.MAPPER.writeValueAsBytes(value));
        return this;
    }

    @Override
    public JsonGenerator writeTree(@Nullable TreeNode tree) {
        return writePOJO(tree);
    }

    private JsonGenerator literal(@Nullable Object value) {
        out.value(String.valueOf(value).getBytes(UTF_8));
        return this;
    }

    @Override
    public JsonGenerator writeRaw(String text) {
        out.raw(text.getBytes(UTF_8));
        return this;
    }

    @Override
    public JsonGenerator writeRaw(String text, int from, int length) {
        return writeRaw(text.substring(from, from + length));
    }

    @Override
    public JsonGenerator writeRaw(char[] text, int from, int length) {
        return writeRaw(new String(text, from, length));
    }

    @Override
    public JsonGenerator writeRaw(char one) {
        return writeRaw(String.valueOf(one));
    }

    /** Jackson calls it before a raw value, for the comma. */
    @Override
    protected void _verifyValueWrite(String action) {
        out.value(new byte[0]);
    }

    @Override
    public TokenStreamContext streamWriteContext() {
        throw new UnsupportedOperationException("this writer keeps no stack of open objects");
    }

    @Override
    public @Nullable Object currentValue() {
        return null;
    }

    @Override
    public void assignCurrentValue(Object value) {}

    @Override
    public Object streamWriteOutputTarget() {
        return out;
    }

    @Override
    public int streamWriteOutputBuffered() {
        return 0;
    }

    @Override
    public JacksonFeatureSet<StreamWriteCapability> streamWriteCapabilities() {
        return DEFAULT_TEXTUAL_WRITE_CAPABILITIES;
    }

    @Override
    public Version version() {
        return Version.unknownVersion();
    }

    @Override
    public void flush() {}

    @Override
    protected void _closeInput() {}

    @Override
    protected void _releaseBuffers() {}
}
