package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Encoder;

class CsvRecordsTest {
    private static final int TEXTS = Integer.getInteger("texts", 10_000);
    private static final List<String> PIECES = List.of(
            ",",
            ",",
            "\"",
            "\"",
            "\",\"",
            "\n",
            "\r",
            "\r\n",
            "a",
            " ",
            "+-",
            "op_0123456789",
            "é",
            "😀",
            "x".repeat(130));
    private static final List<String> BROKEN = List.of();

    @ParameterizedTest
    @CsvSource({"UTF-8,true", "UTF-8,false", "UTF-16LE,true", "UTF-16BE,true", "UTF-32LE,true", "UTF-32BE,true"})
    void itReadsAnyTextAsTheLibraryDoes(Charset charset, boolean heedsQuotes) {
        SplittableRandom random = new SplittableRandom(1);
        for (int left = TEXTS; left > 0; left--) {
            String text = random.ints(random.nextInt(16), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining());
            byte[] csv = (charset.equals(UTF_8) && random.nextBoolean() ? text : "\uFEFF" + text).getBytes(charset);
            if (charset.equals(UTF_8) && csv.length > 0 && random.nextInt(4) == 0) {
                csv[random.nextInt(csv.length)] = (byte) random.nextInt();
            }

            assertThat(read(csv, heedsQuotes)).as(text).isEqualTo(readWithLibrary(csv, heedsQuotes));
        }
    }

    private static List<List<String>> read(byte[] csv, boolean heedsQuotes) {
        List<List<String>> records = new ArrayList<>();
        CsvRecords reader = new CsvRecords(csv, heedsQuotes, new Encoder());
        for (Cells record = reader.next(); record != null; record = reader.next()) {
            records.add(List.of(record.texts()));
            assertThat(record.isSameAs(Cells.of(records.getLast()))).isTrue();
        }
        if (reader.isBroken()) {
            records.add(BROKEN);
        }
        return records;
    }

    private static List<List<String>> readWithLibrary(byte[] csv, boolean heedsQuotes) {
        List<List<String>> records = new ArrayList<>();
        try {
            CsvReader.builder()
                    .detectBomHeader(true)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .quoteCharacter(heedsQuotes ? '"' : Character.MIN_LOW_SURROGATE)
                    .ofCsvRecord(new ByteArrayInputStream(csv), UTF_8)
                    .forEach(record -> records.add(record.getFields()));
        } catch (CsvParseException _) {
            records.add(BROKEN);
        }
        return records;
    }
}
