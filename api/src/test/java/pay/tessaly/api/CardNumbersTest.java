package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CardNumbersTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "4242424242424242",
                "4242-4242-4242-4242",
                " 4242.4242.4242.4242 ",
                "4242\u00a04242\u00a04242\u00a04242",
                "4242\u202f4242\u200b4242\u20114242",
                "\ufeff3782 822463 10005",
                "４２４２４２４２４２４２４２４２",
                "4242424242424242 12/30",
                "4242 4242 4242 4242 12/2030 123",
                "4242424242424242|12|30|123",
                "4242424242424242 exp 12/30",
                "424242424242424212/30",
                ";4242424242424242=30121010000?",
                "Visa 4242 4242 4242 4242, 12/30",
                "12/28 4242 4242 4242 4242 123",
                "Refund $25.00 - 4242 4242 4242 4242",
                "order 1234, 4242424242424242",
                "2027-01-07 09:30 4242-4242-4242-4242",
                "card:4242424242424242",
                "visa-4242-4242-4242-4242",
                "cc4242424242424242",
                "pan=4242424242424242&cvv=123",
                "card_number=5555555555554444",
                "{\"card_number\":\"2223003122003222\"}",
                "J.Doe,4242424242424242,12/28,123",
                "B4242424242424242^DOE/J^2812",
                "%B378282246310005^DOE/J^2812",
                "3056 930902 5904",
                "4189-1724-3535-2036-12-28",
                "4533 0868 2385 2055/12/28",
                "n=4242%204242%204242%204242",
                "{\"n\": \"4242\\n4242\\n4242\\n4242\"}",
                "MC5555555555554444",
                "AX378282246310005",
                "12.28.4242424242424242",
                "{%22n%22:%224242424242424242%22}",
                "40,721265; 4242424242424242",
                "40,721265; -73,904123 4242 4242 4242 4242",
                "6205 5000 0000 0000 004",
                "4242 - 4242 - 4242 - 4242",
                "4242 4242 4242 4242 1228",
                "12/2028 4242 4242 4242 4242",
                "卡号6200000000000005",
                "3530111333300000",
                "6011111111111117",
                "Diners 30569309025904",
                "card no. 6205500000000000004",
                "card-4111111111111111",
                "3782 8224 6310 005",
                "3782-8224-6310-005 12/30",
                "card 4242 4242 42424242",
                "Visa 4242/4242/4242/4242",
                "4242424242424242exp12/30",
                "Kartennr.4242 4242 4242 4242",
                "card 424242424 2424242",
                "card: 4242,4242,4242,4242",
                "Amex 378 282 246 310 005",
                "Visa 42 42 42 42 42 42 42 42, 12/30",
                "cc 4 2 4 2 4 2 4 2 4 2 4 2 4 2 4 2",
                "card 42424242424242421230",
                "pan=42424242424242421228123",
                "7d444840-9dc0-11d1-b245-5ffdce74fad2 4242424242424242",
                "01ARZ3NDEKTSV4RRFFQ69G5FAV,4242-4242-4242-4242"
            })
    void aCardNumberIsFoundHoweverItIsWritten(String text) {
        assertThat(CardNumbers.occursIn(text)).isTrue();
        assertThat(CardNumbers.occursInToken(text)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t",
                "tok_visa",
                "pm_4242424242424242",
                "4242424242424241",
                "4242",
                "card ending in 4242",
                "DK5000400440116243",
                "see order_4242424242424242, please"
            })
    void aTokenPasses(String text) {
        assertThat(CardNumbers.occursIn(text)).isFalse();
        assertThat(CardNumbers.occursInToken(text)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "30569309025904",
                "6205500000000000004",
                "6759649826438453",
                "501800000009",
                "42424242424242421230",
                "3782822463100051230",
                "42424242424242421228123",
                "42 42 42 42 42 42 42 42",
                "4 2 4 2 4 2 4 2 4 2 4 2 4 2 4 2",
                "378 282 246 310 005",
                "4242,4242,4242,4242",
                "3782,822463,10005"
            })
    void aRareCardOrFormIsFoundWhereOnlyATokenBelongs(String number) {
        assertThat(CardNumbers.occursInToken(number)).isTrue();
        assertThat(CardNumbers.occursIn(number)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "42424242424242421230",
                "3782822463100051230",
                "paid with 42424242424242421228123",
                "42 42 42 42 42 42 42 42",
                "4 2 4 2 4 2 4 2 4 2 4 2 4 2 4 2",
                "378 282 246 310 005",
                "4242,4242,4242,4242",
                "4242/4242/4242/4242 12/30",
                "3782,822463,10005",
                "4242 4242 42424242"
            })
    void aCommonCardIsFoundInRarerFormsToo(String text) {
        assertThat(CardNumbers.occursInRarerForm(text, BareNumbers.WITH_EXPIRY)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "ids-taken-for-cards", withExceptions = AssertionError.class)
    void everyParcelNumberOfTwentyDigitsPasses() {
        ordinaryNumbersPass("4###################");
    }

    @ParameterizedTest
    @CsvSource({"4, 13", "30, 14", "36, 14", "4, 20", "51, 20"})
    void everyBarcodePassesEvenInANote(String start, int length) {
        Random random = new Random(1);
        assertThat(Stream.generate(() -> barcode(start, length, random)).limit(50_000))
                .noneMatch(code -> isRefused(code) || CardNumbers.occursInRarerForm(code, BareNumbers.values()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"6200000000000001685", "3700000000062641230", "40000000000008201230123"})
    void aBarcodesCheckDigitExcusesNoCardOfAnotherLength(String card) {
        assertThat(CardNumbers.occursInRarerForm(card, BareNumbers.values())).isTrue();
    }

    private static String barcode(String start, int length, Random random) {
        StringBuilder code = new StringBuilder(start);
        random.ints(length - start.length() - 1L, 0, 10).forEach(code::append);
        int sum = IntStream.range(0, length - 1)
                .map(at -> (code.charAt(at) - '0') * ((length - at) % 2 == 0 ? 3 : 1))
                .sum();
        return code.append(Math.floorMod(-sum, 10)).toString();
    }

    private static boolean isRefused(String text) {
        return CardNumbers.occursIn(text) || CardNumbers.occursInRarerForm(text, BareNumbers.WITH_EXPIRY);
    }

    @Test
    void aTokenOfDigitsPassesIfNoSchemeBeginsSo() {
        assertThat(LongStream.range(0, 10).mapToObj(last -> "841599548723410" + last))
                .noneMatch(CardNumbers::occursInToken);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_799_318_400_000L, 1_799_318_400_000_000L, 20_270_107_104_500L})
    void timesPassWhateverTheirLastDigit(long time) {
        assertThat(LongStream.range(time, time + 10).mapToObj(Long::toString)).noneMatch(CardNumbersTest::isRefused);
    }

    @Test
    void randomIdsPass() {
        Random random = new Random(1);
        assertThat(Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                        .limit(100_000))
                .noneMatch(CardNumbers::occursInToken);
    }

    /** Each form has its letters where they do most harm, and digits in all other places. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cc######-####-4###-8###-############",
                "CC######-####-7###-9###-############",
                "########-####-4###-8###-############",
                "########-####-####-a###-cc##########",
                "a#######-cc##-4###-8###-############",
                "order-cc######-####-4###-8###-############",
                "card-########-####-4###-8###-############",
                "urn:uuid:cc######-####-4###-8###-############",
                "{cc######-####-4###-8###-############}",
                "cc######################",
                "4#######################",
                "cc##############",
                "4###############EXP#######",
                "order_4#########################"
            })
    void noIdInAStandardFormIsTakenForACard(String form) {
        assertThat(filledIn(form).limit(20_000))
                .noneMatch(id -> CardNumbers.occursInToken(id)
                        || CardNumbers.occursIn(id)
                        || CardNumbers.occursInRarerForm(id, BareNumbers.values()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'Parcel returned' yyyy-MM-dd HH:mm",
                "yyyy-MM-dd'T'HH:mm:ss.SSSSSS'Z'",
                "dd/MM/yy HH:mm:ss",
                "dd.MM.yyyy HH:mm:ss",
                "MM/dd/yyyy hh:mm a",
                "dd-MM-yy - dd-MM-yy HH:mm",
                "yy-MM-dd HH:mm:ss.SSS",
                "ddMMyyyyHHmmss",
                "ddMMyyyy-ddMMyyyy",
                "yyyyMMdd HHmmss",
                "yyyy-MM-dd'T'HH:mm:ss.SSS'624504+0100'",
                "'orders 4711 4712 4713' yyyy-MM-dd"
            })
    void noDateIsTakenForACardNumber(String form) {
        assertThat(LongStream.range(0, 20_000)
                        .mapToObj(step -> LocalDateTime.of(2026, 1, 1, 0, 0).plus(Duration.ofMillis(step * 7_654_321)))
                        .map(DateTimeFormatter.ofPattern(form, Locale.ROOT)::format))
                .noneMatch(CardNumbersTest::isRefused);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GA1.2.#########.179#######",
                "0.################",
                "37.############",
                "0.##################",
                "40.######,-73.######",
                "48.#######, 2.#####",
                "40,######, -73,######",
                "48,######;2,#######",
                "52,###### 13,######",
                "-33,##### 151,######",
                "52,######,13,######",
                "52,###### / 13,######",
                "52,######° 13,######°",
                "[\"52,######\", \"13,######\"]",
                "2027-01-08 52,###### 13,######",
                "FR76 #### #### #### #### #### ###",
                "9400 #### #### #### #### ##",
                "https://shop.example/p/######/#######",
                "gid://shopify/Order/#############",
                "INV-2027-######-#######",
                "40###########",
                "SD card 45###########",
                "SD card 45########### 128 GB",
                "card 4### 2027-01-08 1###",
                "50###########",
                "parcel 30############ lost",
                "36############",
                "parcel 4###################",
                "4##################",
                "5#################",
                "4#################9#",
                "35#############",
                "270108##########",
                "order-4###############",
                "ORD4###############",
                "DE## 4### #### #### #### ##",
                "DK4###############",
                "48.37#############,2.4###############",
                "40#-#######-#######",
                "4###, ####, ####, ####",
                "4### #### #### #### 5###",
                "1Z4###############"
            })
    void ordinaryNumbersPass(String form) {
        assertThat(filledIn(form).limit(5000)).noneMatch(CardNumbersTest::isRefused);
    }

    private static Stream<String> filledIn(String form) {
        Random random = new Random(1);
        Pattern digit = Pattern.compile("#");
        return Stream.generate(() -> digit.matcher(form).replaceAll(_ -> Integer.toString(random.nextInt(10))));
    }

    @Test
    void theQuickCheckPassesAllThatThePatternsFind() {
        Random random = new Random(1);
        List<String> marks = List.of("", " ", "-", ".", "/", ",");
        List<Integer> lengths = List.of(4, 4, 4, 4, 4, 4, 1, 2, 3, 5, 6, 12, 15, 16);
        int found = 0;
        for (int each = 0; each < 100_000; each++) {
            StringBuilder text = new StringBuilder(random.nextBoolean() ? "card " : "");
            String mark = marks.get(random.nextInt(marks.size()));
            for (int groups = random.nextInt(1, 7); groups > 0; groups--) {
                random.ints(lengths.get(random.nextInt(lengths.size())), 0, 10).forEach(text::append);
                text.append(random.nextInt(9) == 0 ? marks.get(random.nextInt(marks.size())) : mark);
            }
            if (CardNumbers.search(text.toString(), random.nextBoolean())) {
                found++;
                assertThat(text.toString()).matches(CardNumbers::hasCheckDigit);
            }
        }
        assertThat(found).isGreaterThan(1000);
    }

    /** A text that skips the patterns as a UUID must be one that they would find nothing in. */
    @Test
    void whatPassesAsAUuidIsMaskedWhole() {
        Random random = new Random(1);
        int uuids = 0;
        for (int round = 0; round < 20_000; round++) {
            var text = new StringBuilder(new UUID(random.nextLong(), random.nextLong()).toString());
            text.setCharAt(random.nextInt(text.length()), "-09afAFgG /\u0660".charAt(random.nextInt(12)));
            if (StandardIds.isUuid(text.toString())) {
                uuids++;
                assertThat(StandardIds.mask(text.toString())).isEqualTo("id");
            }
        }
        assertThat(uuids).isBetween(5000, 15_000);
        assertThat(isRefused("4242-4242-4242-4242-abcdefabcdefabcd")).isTrue();
    }

    @Test
    void phoneNumbersAndHashesPass() {
        Random random = new Random(1);
        assertThat(random.longs(20_000)
                        .boxed()
                        .flatMap(number -> Stream.of(
                                "call +49151" + Math.floorMod(number, 100_000_000),
                                "a%015x%016x".formatted(number >>> 4, random.nextLong()))))
                .noneMatch(CardNumbersTest::isRefused);
    }
}
