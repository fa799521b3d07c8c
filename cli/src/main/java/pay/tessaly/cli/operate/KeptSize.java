package pay.tessaly.cli.operate;

import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * How much history is to stay local, as an operator writes it.
 *
 * @param bytes empty for all of it
 */
record KeptSize(OptionalLong bytes) {
    private static final Pattern SIZE =
            Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?) ?([KMGT])(i?)B", Pattern.CASE_INSENSITIVE);

    /** A number needs its unit, since a bare one may be meant as days. */
    static final class Converter implements CommandLine.ITypeConverter<KeptSize> {
        @Override
        public KeptSize convert(String text) {
            if (text.equalsIgnoreCase("all")) {
                return new KeptSize(OptionalLong.empty());
            }
            Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
            if (!size.matches()) {
                throw new CommandLine.TypeConversionException("write a size such as 500MB or 20GB, or all");
            }
            double unit = Math.pow(size.group(3).isEmpty() ? 1000 : 1024, 1 + "KMGT".indexOf(size.group(2)));
            return new KeptSize(OptionalLong.of(Math.round(Double.parseDouble(size.group(1)) * unit)));
        }
    }
}
