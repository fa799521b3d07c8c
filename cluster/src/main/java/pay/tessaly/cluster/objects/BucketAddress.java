package pay.tessaly.cluster.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a bucket is. The endpoint is always named, so nothing is looked up to find it.
 *
 * @param prefix empty, or with a slash at its end
 */
public record BucketAddress(String bucket, String prefix, URI endpoint, String region) {
    private static final String FORM = "s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION";
    private static final String USUAL_REGION = "us-east-1";
    private static final Pattern WHOLE = Pattern.compile("s3://([^/?]*)/?([^?]*?)/?(?:\\?(.*))?");

    /** @throws IllegalArgumentException which doesn't repeat the address, since someone may have put a secret into it */
    public static BucketAddress parse(String url) {
        Matcher parts = WHOLE.matcher(url);
        require(parts.matches(), "must start with s3://");
        require(
                !url.contains("@"),
                "takes no credentials; those go in TPAY_S3_ACCESS_KEY_ID and TPAY_S3_SECRET_ACCESS_KEY");
        require(
                parts.group(1).matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
                "needs a name of 3 to 63 small letters, digits, dots and hyphens");
        String prefix = parts.group(2).isEmpty() ? "" : parts.group(2) + '/';
        require(
                prefix.length() <= 512 && prefix.matches("([\\w=-][\\w.=-]*/)*"),
                "may have a prefix of at most 512 letters, digits and any of _.=-/");
        Map<String, String> options = new HashMap<>();
        Pattern.compile("[^&]+")
                .matcher(requireNonNullElse(parts.group(3), ""))
                .results()
                .forEach(option -> {
                    String[] pair = option.group().split("=", 2);
                    require(
                            pair.length == 2 && pair[0].matches("endpoint|region") && !options.containsKey(pair[0]),
                            "takes endpoint and region once each, and nothing else");
                    options.put(pair[0], URLDecoder.decode(pair[1], UTF_8));
                });
        String endpoint = options.getOrDefault("endpoint", "");
        require(
                endpoint.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?")
                        && URI.create(endpoint).getHost() != null
                        && URI.create(endpoint).getPort() <= 65_535,
                "needs an endpoint, with no path");
        String region = options.getOrDefault("region", USUAL_REGION);
        require(region.matches("[A-Za-z0-9][A-Za-z0-9-]{0,62}"), "needs a region of letters, digits and hyphens");
        return new BucketAddress(parts.group(1), prefix, URI.create(endpoint), region);
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(
                    "a bucket's address " + rule + ". Write it in quotes, as '" + FORM + "'");
        }
    }
}
