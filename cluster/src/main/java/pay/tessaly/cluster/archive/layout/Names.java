package pay.tessaly.cluster.archive.layout;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names of one cluster's objects, and of the folders that hold them. Numbers but a shard's have sixteen hexadecimal
 * digits, so a listing sorts by them. Two objects that are written under one name mean the same, but for a head.
 *
 * <pre>
 * CLUSTER/opened                               {@link Mark}: shows a node that it has the right store
 * CLUSTER/sealed                               {@link Mark}: the cluster was replaced
 * CLUSTER/successor                            {@link Mark}: the cluster that was promoted in its place
 * CLUSTER/predecessor                          {@link Mark}: the cluster that it was restored from
 * CLUSTER/history/SHARD/FROM-TO                {@link Segment}
 * CLUSTER/spare/SHARD/FROM-TO                  the second copy of a segment that is evicted, here or in another store
 * CLUSTER/epochs/EPOCH/placement/VERSION       {@link StoredPlacement}
 * CLUSTER/epochs/EPOCH/base/SHARD/ENTRY-N-RUN  {@link Base}
 * CLUSTER/epochs/EPOCH/log/RUN/PAGE/N          {@link LogObject}
 * CLUSTER/epochs/EPOCH/cut/ENTRIES-TIME        {@link StoredCut}
 * CLUSTER/epochs/EPOCH/head/RUN                {@link LogObject}: how far the run has come, and any entries of its next object
 * CLUSTER/epochs/EPOCH/head/RUN-N              the same, while a late copy may put that one back
 * CLUSTER/epochs/EPOCH/copied/SHARD/FROM-TO    empty: a new archive has written that segment itself
 * CLUSTER/epochs/EPOCH/elsewhere               {@link Mark}: this epoch has come on in another store
 * </pre>
 */
public record Names(long clusterId) {
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern NUMBERS = Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16})*");

    /** The clusters in a listing of the store's top. */
    public static List<Names> clustersIn(List<String> listing) {
        return numbersIn(listing).stream().map(Names::new).toList();
    }

    /** The epochs, versions, runs, pages or log objects in a listing, in its order. */
    public static List<Long> numbersIn(List<String> listing) {
        return numbersIn(listing, 1).stream().map(List::getFirst).toList();
    }

    /** It leaves out the files that people and their tools drop into folders. */
    static List<List<Long>> numbersIn(List<String> listing, int numbersInName) {
        return listing.stream()
                .filter(NUMBERS.asMatchPredicate())
                .map(name -> Stream.of(name.split("-"))
                        .map(HexFormat::fromHexDigitsToLong)
                        .toList())
                .filter(numbers -> numbers.size() == numbersInName)
                .toList();
    }

    public static String digits(long number) {
        return HEX.toHexDigits(number);
    }

    public String root() {
        return digits(clusterId);
    }

    public String opened() {
        return root() + "/opened";
    }

    public String sealed() {
        return root() + "/sealed";
    }

    public String successor() {
        return root() + "/successor";
    }

    public String predecessor() {
        return root() + "/predecessor";
    }

    /** Whether a listing of the object's folder has it. */
    public static boolean isListed(String object, List<String> listing) {
        return listing.contains(object.substring(object.lastIndexOf('/') + 1));
    }

    public String probes() {
        return root() + "/probes";
    }

    /** For an object that only tests the store. */
    public String probe(long nonce) {
        return probes() + '/' + digits(nonce);
    }

    public String history(int shard) {
        return root() + "/history/" + shard;
    }

    public String spares(int shard) {
        return root() + "/spare/" + shard;
    }

    public String epochs() {
        return root() + "/epochs";
    }

    /** Those in a listing of the epochs that came after this one, newest first. */
    public List<Epoch> epochsAfter(int number, List<String> listing) {
        return numbersIn(listing).reversed().stream()
                .filter(each -> each > number)
                .map(this::epoch)
                .toList();
    }

    public Epoch epoch(long number) {
        return new Epoch(epochs() + '/' + digits(number));
    }

    /** The names within one epoch. */
    public record Epoch(String root) {
        public String placements() {
            return root + "/placement";
        }

        public String placement(long version) {
            return placements() + '/' + digits(version);
        }

        public String bases(int shard) {
            return root + "/base/" + shard;
        }

        public String cuts() {
            return root + "/cut";
        }

        String cut(long entries, long atMs) {
            return cuts() + '/' + digits(entries) + '-' + digits(atMs);
        }

        public String copied(int shard) {
            return root + "/copied/" + shard;
        }

        public String elsewhere() {
            return root + "/elsewhere";
        }

        public String heads() {
            return root + "/head";
        }

        public String head(long run) {
            return heads() + '/' + digits(run);
        }

        /** Each is written only while no other copy that was sent under its name can still land. */
        public String secondHead(long run, long number) {
            return head(run) + '-' + digits(number);
        }

        /** By run, the second heads in a listing of the heads, oldest first. */
        public Map<Long, List<String>> secondHeadsIn(List<String> listing) {
            return numbersIn(listing, 2).stream()
                    .collect(Collectors.groupingBy(
                            List::getFirst,
                            TreeMap::new,
                            Collectors.mapping(
                                    name -> secondHead(name.getFirst(), name.getLast()), Collectors.toList())));
        }

        public String runs() {
            return root + "/log";
        }

        public String pages(long run) {
            return runs() + '/' + digits(run);
        }

        public String page(long run, long page) {
            return pages(run) + '/' + digits(page);
        }
    }
}
