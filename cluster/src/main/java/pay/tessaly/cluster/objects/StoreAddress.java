package pay.tessaly.cluster.objects;

import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;

/**
 * Compares the addresses of stores by what they name, since one store can be spelled in many ways.
 *
 * @param bucket its host, port and name. Empty for a folder
 * @param path of the folder, or within the bucket
 */
public record StoreAddress(String bucket, Path path) {
    public static boolean isSame(String one, String other) {
        return of(one).equals(of(other));
    }

    /** Whether they are in one bucket, or one folder is within the other. Whatever loses one then loses both. */
    public static boolean overlap(String one, String other) {
        StoreAddress first = of(one);
        StoreAddress second = of(other);
        return first.bucket.equals(second.bucket)
                && (!first.bucket.isEmpty()
                        || first.path.startsWith(second.path)
                        || second.path.startsWith(first.path));
    }

    public static boolean isFolder(String url) {
        return of(url).bucket.isEmpty();
    }

    private static StoreAddress of(String url) {
        try {
            if (url.startsWith("s3:")) {
                BucketAddress address = BucketAddress.parse(url);
                URI endpoint = address.endpoint();
                int usualPort = endpoint.getScheme().equals("https") ? 443 : 80;
                return new StoreAddress(
                        endpoint.getHost().toLowerCase(Locale.ROOT).replaceFirst("\\.$", "")
                                + ':'
                                + (endpoint.getPort() < 0 ? usualPort : endpoint.getPort())
                                + '/'
                                + address.bucket(),
                        Path.of(address.prefix()));
            }
            return new StoreAddress(
                    "", (url.startsWith("file:/") ? Path.of(URI.create(url)) : Path.of(url)).normalize());
        } catch (IllegalArgumentException _) {
            // Opening it says what is wrong with it.
            return new StoreAddress(url, Path.of(""));
        }
    }
}
