package pay.tessaly.cluster.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/** A history's index in RocksDB. It has no log of its own: what a crash loses is read from the history again. */
final class RocksIndex implements Disk.Index {
    static {
        loadLibrary();
    }

    /** No record has the empty key. */
    private static final String COVERED = "";

    private static final WriteOptions UNLOGGED = new WriteOptions().setDisableWAL(true);

    /** Nearly every look-up is for a new id, so filters matter more than anything else. */
    private static final Options OPTIONS = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(8 << 20)
            .setMemtablePrefixBloomSizeRatio(0.05)
            .setMemtableWholeKeyFiltering(true)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(6)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setKeepLogFileNum(2)
            .setMaxFileOpeningThreads(1)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(10))
                    .setBlockCache(new LRUCache(32 << 20)));

    private final Path folder;
    private final RocksDB db;

    /** A loaded library needs no file. RocksDB would delete its copy on a normal exit, which a node never makes. */
    private static void loadLibrary() {
        try {
            Path scratch = Files.createTempDirectory("tpay-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
            } finally {
                Files.deleteIfExists(scratch.resolve(Environment.getJniLibraryFileName("rocksdb")));
                Files.delete(scratch);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        RocksDB.loadLibrary();
    }

    RocksIndex(Path folder) {
        this.folder = folder;
        try {
            db = RocksDB.open(OPTIONS, folder.toString());
        } catch (RocksDBException failure) {
            throw corrupt(folder, failure);
        }
    }

    @Override
    public long find(String key) {
        try {
            // A get that misses throws a C++ exception inside the binding, which costs more than the look-up.
            byte[] bytes = key.getBytes(UTF_8);
            byte[] value = db.keyMayExist(bytes, null) ? db.get(bytes) : null;
            return value == null ? MISSING : new Decoder(value).number();
        } catch (RocksDBException failure) {
            throw corrupt(folder, failure);
        }
    }

    @Override
    public void add(Map<String, Long> positions, long coveredUpTo) {
        Map<String, Long> sorted = new TreeMap<>(positions);
        sorted.put(COVERED, coveredUpTo);
        Encoder value = new Encoder();
        try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<String, Long> each : sorted.entrySet()) {
                batch.put(
                        each.getKey().getBytes(UTF_8),
                        value.clear().number(each.getValue()).toBytes());
            }
            while (!tryWrite(batch)) {
                FileDisk.waitForRoom();
            }
        } catch (RocksDBException failure) {
            throw corrupt(folder, failure);
        }
    }

    private boolean tryWrite(WriteBatch batch) throws RocksDBException {
        try {
            db.write(UNLOGGED, batch);
            return true;
        } catch (RocksDBException failure) {
            if (failure.getStatus() != null && failure.getStatus().getSubCode() == Status.SubCode.NoSpace) {
                return false;
            }
            throw failure;
        }
    }

    /** Turns what is in memory into a table now, where RocksDB would wait for megabytes. */
    void flush() throws RocksDBException {
        try (FlushOptions options = new FlushOptions()) {
            db.flush(options);
        }
    }

    @Override
    public long coveredUpTo() {
        return Math.max(0, find(COVERED));
    }

    @Override
    public void close() {
        db.close();
    }

    /** Only damage is worth a rebuild. Any other failure is the machine's, and stops the node. */
    private static RuntimeException corrupt(Path folder, RocksDBException failure) {
        String message = "the index " + folder + " failed: " + failure.getMessage();
        boolean damaged = failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
        return damaged ? new CorruptException(message) : new IllegalStateException(message, failure);
    }
}
