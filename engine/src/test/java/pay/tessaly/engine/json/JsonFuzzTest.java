package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Text;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;

/** Holds the reader and the writer to Jackson's, on random and damaged texts. */
class JsonFuzzTest {
    private static final int SEEDS = Integer.getInteger("seeds", 20_000);
    private static final String REFUSED = "refused";
    private static final int[] CHARACTERS = "abcdefghijklmnop019_ !#[]\"\\/\b\f\n\r\t\0\u001f\u007fé€😀"
            .codePoints()
            .toArray();
    private static final byte[] DAMAGE = "{}[]\",:\\ \n\t\f-+.0019eEtfnu/'\u0001é".getBytes(UTF_8);
    private static final List<ObjectWriter> STYLES = List.of(
            Json.MAPPER.writer(),
            Json.MAPPER.writerWithDefaultPrettyPrinter(),
            Json.MAPPER
                    .writer()
                    .withFeatures(JsonWriteFeature.ESCAPE_NON_ASCII, JsonWriteFeature.ESCAPE_FORWARD_SLASHES));

    @Test
    void writesTheBytesThatJacksonWrites() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var ours = new JsonBuffer();
            byte[] expected = byJackson(STYLES.getFirst(), new Random(seed), ours);
            assertThat(new String(ours.take(), UTF_8)).isEqualTo(new String(expected, UTF_8));
        }
    }

    @Test
    void readsWhatJacksonReadsAndRefusesWhatItRefuses() {
        int refused = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            byte[] text = byJackson(STYLES.get(seed % STYLES.size()), random, new JsonBuffer());
            for (int left = random.nextInt(3); left > 0 && text.length > 0; left--) {
                text = damaged(text, random);
            }
            String expected = readByJackson(text);
            assertThat(read(text)).as(new String(text, UTF_8)).isEqualTo(expected);
            refused += expected.equals(REFUSED) ? 1 : 0;
        }
        assertThat(refused).isBetween(SEEDS / 4, SEEDS * 3 / 4);
    }

    @Test
    void knownFieldsReadAsInTheTree() {
        List<String> names = List.of("a", "abcdefgh", "abcdefghi", "abcdefghijklmnop");
        List<String> keys = List.of(
                "a", "ab", "\\u0061", "abcdefg", "abcdefgh", "abcdefghi", "abcdefghijklmnop", "abcdefghijklmnopq");
        List<String> values =
                List.of("\"\"", "\"12\"", "7", "\"a longer plain text\"", "\"é\\n\"", "null", "{\"a\":[1]}");
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            byte[] whole = IntStream.range(0, random.nextInt(7))
                    .mapToObj(_ -> '"' + keys.get(random.nextInt(keys.size())) + "\":"
                            + values.get(random.nextInt(values.size())))
                    .collect(Collectors.joining(random.nextBoolean() ? "," : " , ", "{", "}"))
                    .getBytes(UTF_8);
            compareFields(random.nextBoolean() ? damaged(whole, random) : whole, names);
        }
    }

    private static void compareFields(byte[] text, List<String> names) {
        JsonValue tree;
        try {
            tree = JsonValue.parseLeniently(text);
        } catch (MalformedJsonException _) {
            tree = JsonValue.parse(new byte[0]);
        }
        if (!tree.is(JsonValue.Kind.OBJECT)) {
            assertThatThrownBy(() -> JsonFields.parse(text, new JsonFields.Names(names)))
                    .isInstanceOf(MalformedJsonException.class);
            return;
        }
        JsonFields fields = JsonFields.parse(text, new JsonFields.Names(names));
        for (int place = 0; place < names.size(); place++) {
            JsonValue expected = tree.field(names.get(place));
            assertThat(fields.text(place)).isEqualTo(expected.text());
            assertThat(fields.textIs(place, "12")).isEqualTo(expected.text().equals("12"));
            assertThat(fields.value(place).whole(-1)).isEqualTo(expected.whole(-1));
            assertThat(fields.slice(place)).isEqualTo(Text.of(expected.text()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void readsEachEncodingWithAndWithoutItsMark(String name) {
        String text = "{\"a\": \"é😀\"}\r\n";
        for (String mark : List.of("", "\uFEFF")) {
            assertThat(read((mark + text).getBytes(Charset.forName(name)))).isEqualTo("{[a=\"é😀]");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"22c0af22", "22eda08022", "22f490808022", "22c322", "22ff22"})
    void refusesWhatIsNotUtf8(String hex) {
        assertThat(read(HexFormat.of().parseHex(hex))).isEqualTo(REFUSED);
    }

    @Test
    void hasJacksonsLimits() {
        String fields = IntStream.range(0, 40).mapToObj(i -> "\"" + i + "\":0,").collect(Collectors.joining());
        for (int i = 0; i <= 40; i++) {
            for (String text : List.of(
                    "[".repeat(480 + i) + "]".repeat(480 + i),
                    "[" + "9".repeat(980 + i) + "]",
                    "{" + fields + '"' + i + "\":0}")) {
                assertThat(read(text.getBytes(UTF_8))).isEqualTo(readByJackson(text.getBytes(UTF_8)));
            }
        }
    }

    @Test
    void saysWhereATextGoesWrong() {
        assertThatThrownBy(() -> JsonValue.parse("{\n  \"a\": x}".getBytes(UTF_8)))
                .hasMessage("line: 2, column: 8");
    }

    @Test
    void aLenientReadTakesTheLastOfARepeatedField() {
        assertThat(JsonValue.parseLeniently("{\"a\": 1, \"a\": \"2\"} x".getBytes(UTF_8))
                        .field("a")
                        .whole(-1))
                .isEqualTo(2);
    }

    @Test
    void anObjectCanBeMadeInsideAnotherOrAfterOneThatFailed() {
        assertThatThrownBy(() -> Json.object(json -> json.writeName("a").writeNumber(Integer.parseInt("x"))))
                .isInstanceOf(NumberFormatException.class);
        byte[] outer = Json.object(json -> json.writeName("a").writeRawValue(Json.object(_ -> {})));
        assertThat(new String(outer, UTF_8)).isEqualTo("{\"a\":{}}");
    }

    @Test
    void writesTimesAsTheJdkDoes() {
        var format = new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
        var random = new Random(1);
        for (int i = 0; i < SEEDS; i++) {
            long ms = random.nextLong() >> random.nextInt(40);
            assertThat(Json.time(ms)).isEqualTo(format.format(Instant.ofEpochMilli(ms)));
        }
    }

    private static String read(byte[] text) {
        try {
            return describe(JsonValue.parse(text));
        } catch (MalformedJsonException | NumberFormatException _) {
            return REFUSED;
        }
    }

    /** Jackson lets some bytes pass that aren't UTF-8. */
    private static String readByJackson(byte[] text) {
        try {
            return Arrays.equals(new String(text, UTF_8).getBytes(UTF_8), text)
                    ? describe(Json.MAPPER.readTree(text))
                    : REFUSED;
        } catch (JacksonException | NumberFormatException _) {
            return REFUSED;
        }
    }

    private static String describe(JsonValue value) {
        return switch (value.kind()) {
            case OBJECT ->
                "{"
                        + value.members().stream()
                                .map(field -> field.name() + '=' + describe(value.field(field.name())))
                                .toList();
            case ARRAY ->
                value.members().stream().map(JsonFuzzTest::describe).toList().toString();
            case STRING -> '"' + value.text();
            case NUMBER -> new BigDecimal(value.text()).stripTrailingZeros() + " " + value.whole(-1);
            case TRUE, FALSE -> value.text();
            case NULL -> "null";
            case MISSING -> "";
        };
    }

    private static String describe(JsonNode node) {
        return switch (node.getNodeType()) {
            case OBJECT ->
                "{"
                        + node.propertyStream()
                                .map(field -> field.getKey() + '=' + describe(field.getValue()))
                                .toList();
            case ARRAY ->
                node.valueStream().map(JsonFuzzTest::describe).toList().toString();
            case STRING -> '"' + node.stringValue();
            case NUMBER -> node.decimalValue().stripTrailingZeros() + " " + whole(node.decimalValue());
            default -> node.toString();
        };
    }

    private static long whole(BigDecimal number) {
        try {
            return number.longValueExact();
        } catch (ArithmeticException _) {
            return -1;
        }
    }

    /** Writes the same object to both. */
    private static byte[] byJackson(ObjectWriter style, Random random, JsonBuffer ours) {
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = style.createGenerator(bytes)) {
            new Writers(random, json, ours).object(0);
        }
        return bytes.toByteArray();
    }

    private record Writers(Random random, JsonGenerator json, JsonBuffer ours) {
        void object(int depth) {
            json.writeStartObject();
            ours.writeStartObject();
            for (int left = random.nextInt(7 - 2 * depth); left > 0; left--) {
                property(depth);
            }
            json.writeEndObject();
            ours.writeEndObject();
        }

        void property(int depth) {
            switch (random.nextInt(18)) {
                case 0 -> both(random.nextBoolean(), json::writeBooleanProperty, ours::writeBooleanProperty);
                case 1 ->
                    both(
                            BigDecimal.valueOf(random.nextInt(2000), random.nextInt(-20, 4)),
                            json::writeNumberProperty,
                            ours::writeNumberProperty);
                case 2 ->
                    both(
                            new BigInteger(random.nextInt(60, 70), random),
                            json::writeNumberProperty,
                            ours::writeNumberProperty);
                case 3 ->
                    both(
                            random.nextInt(3) / (double) random.nextInt(4),
                            json::writeNumberProperty,
                            ours::writeNumberProperty);
                case 4 -> both(text(random).getBytes(UTF_8), json::writeBinaryProperty, ours::writeBinaryProperty);
                case 5 -> both(text(random), json::writeStringProperty, ours::writeConstantProperty);
                case 6 ->
                    both(
                            text(random),
                            json::writeStringProperty,
                            (name, text) -> ours.writeStringProperty(Text.of(name), Text.of(text)));
                case 7, 8 -> {
                    item(text(random), json::writeArrayPropertyStart, ours::writeArrayPropertyStart);
                    for (int left = random.nextInt(4); left > 0; left--) {
                        value(depth + 1);
                    }
                    json.writeEndArray();
                    ours.writeEndArray();
                }
                default -> {
                    String name = text(random);
                    json.writeName(name);
                    ours.writeName(name);
                    value(depth);
                }
            }
        }

        <T> void both(T value, BiConsumer<String, T> theirs, BiConsumer<String, T> own) {
            String name = text(random);
            theirs.accept(name, value);
            own.accept(name, value);
        }

        static <T> void item(T value, Consumer<T> theirs, Consumer<T> own) {
            theirs.accept(value);
            own.accept(value);
        }

        void value(int depth) {
            switch (random.nextInt(depth < 3 ? 8 : 7)) {
                case 0 -> item((String) null, json::writeString, ours::writeString);
                case 1 -> item(random.nextLong() >> random.nextInt(64), json::writeNumber, ours::writeNumber);
                case 2 ->
                    item(
                            (long) Math.pow(10, random.nextInt(19)) - random.nextInt(2),
                            json::writeNumber,
                            ours::writeNumber);
                case 3 -> item(Map.of(text(random), List.of(1, text(random))), json::writePOJO, ours::writePOJO);
                case 4, 5, 6 ->
                    item(text(random).repeat(random.nextInt(200) == 0 ? 100 : 1), json::writeString, ours::writeString);
                default -> object(depth + 1);
            }
        }
    }

    private static String text(Random random) {
        int choices = List.of(2, 16, CHARACTERS.length).get(random.nextInt(3));
        int[] points = random.ints(random.nextInt(20), 0, choices)
                .map(i -> CHARACTERS[i])
                .toArray();
        return new String(points, 0, points.length);
    }

    private static byte[] damaged(byte[] text, Random random) {
        int at = random.nextInt(text.length);
        var changed = new ByteArrayOutputStream();
        changed.write(text, 0, at);
        if (random.nextBoolean()) {
            changed.write(DAMAGE[random.nextInt(DAMAGE.length)]);
        }
        int rest = random.nextInt(10) == 0 ? text.length : at + random.nextInt(2);
        changed.write(text, rest, text.length - rest);
        return changed.toByteArray();
    }
}
