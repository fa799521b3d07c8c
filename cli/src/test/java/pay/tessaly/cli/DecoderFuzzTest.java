package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** Finds every static {@code read(Decoder)} in the product, so that a new decoder is fuzzed without being listed. */
class DecoderFuzzTest {
    private static final int INPUTS = 5000;
    /** A reader may refuse one form of key before it reads a byte. */
    private static final List<String> KEYS = List.of("owner/id", "owner#seller#end");

    static Stream<Method> decoders() {
        List<Method> found = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("pay.tessaly").stream()
                        .flatMap(type -> type.getMethods().stream())
                        .filter(method -> method.getName().equals("read"))
                        .map(method -> method.reflect())
                        .filter(method -> Modifier.isStatic(method.getModifiers()))
                        .filter(method -> List.of(List.of(Decoder.class), List.of(String.class, Decoder.class))
                                .contains(List.of(method.getParameterTypes())))
                        .toList();
        assertThat(found).hasSizeGreaterThan(40);
        return found.stream();
    }

    @ParameterizedTest
    @MethodSource("decoders")
    void anyBytesAreDecodedOrRefusedAsMalformed(Method decoder) throws IllegalAccessException {
        decoder.setAccessible(true);
        for (int seed = 0; seed < INPUTS; seed++) {
            byte[] input = input(new SplittableRandom(seed));
            for (String key : decoder.getParameterCount() == 1 ? KEYS.subList(0, 1) : KEYS) {
                try {
                    Decoder in = new Decoder(input);
                    var _ = decoder.getParameterCount() == 1 ? decoder.invoke(null, in) : decoder.invoke(null, key, in);
                } catch (InvocationTargetException thrown) {
                    if (!(thrown.getCause() instanceof MalformedException)) {
                        throw new AssertionError(
                                "seed " + seed + ", input " + HexFormat.of().formatHex(input), thrown.getCause());
                    }
                }
            }
        }
    }

    /** Mostly small numbers, which pass for tags, flags and lengths, and so get deep into a form. */
    private static byte[] input(SplittableRandom random) {
        Encoder out = new Encoder().number(random.nextInt(random.nextBoolean() ? 4 : 64));
        int usualBound = 2 + random.nextInt(4);
        for (int left = random.nextInt(120); left > 0; left--) {
            out.number(
                    switch (random.nextInt(40)) {
                        case 0 -> random.nextLong();
                        case 1 -> Integer.MAX_VALUE;
                        case 2, 3 -> random.nextInt(128);
                        default -> random.nextInt(usualBound);
                    });
        }
        return out.toBytes();
    }
}
