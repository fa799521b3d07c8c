package pay.tessaly.cluster.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.Properties;
import java.util.function.ObjLongConsumer;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.KeyPositions;

/** A history's index in RocksDB. It has no log of its own: what a crash loses is read from the history again. */
final class RocksIndex implements Disk.Index {
    static {
        RocksLibrary.load();
    }

    /** No record has the empty key. */
    private static final String COVERED = "";

    private static final WriteOptions UNLOGGED = new WriteOptions().setDisableWAL(true);

    /**
     * Nearly every look-up is for a new id, so filters matter more than anything else. They grow with the history, so
     * they live in one cache for all of a node's indexes, in pieces that are cheap to read again. A table of version
     * 0.1.0 has no pieces, so its filter is pinned, which the binding has no setter for.
     */
    private static final String TABLES = """
            {block_cache={capacity=64M;high_pri_pool_ratio=0.9};cache_index_and_filter_blocks=true;\
            filter_policy=bloomfilter:10;partition_filters=true;index_type=kTwoLevelIndexSearch;\
            metadata_cache_options={unpartitioned_pinning=kAll}}""";

    private static final Options OPTIONS = new Options(new DBOptions(), tableOptions())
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
            .setMaxFileOpeningThreads(1);

    private final Path folder;
    private final RocksDB db;

    private static ColumnFamilyOptions tableOptions() {
        Properties properties = new Properties();
        properties.setProperty("block_based_table_factory", TABLES);
        return requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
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
            // A multiGet doesn't, but it reports damage as a missing key.
            byte[] bytes = key.getBytes(UTF_8);
            byte[] value = db.keyExists(bytes) ? db.get(bytes) : null;
            return value == null ? MISSING : new Decoder(value).number();
        } catch (RocksDBException failure) {
            throw corrupt(folder, failure);
        }
    }

    @Override
    public void add(KeyPositions positions, long coveredUpTo) {
        Encoder value = new Encoder();
        try (WriteBatch batch = new WriteBatch()) {
            ObjLongConsumer<byte[]> put = (key, position) ->
                    put(batch, key, value.clear().number(position).toBytes());
            put.accept(COVERED.getBytes(UTF_8), coveredUpTo);
            // RocksDB takes keys several times faster in order.
            positions.forEachSorted(put);
            while (!tryWrite(batch)) {
                FileDisk.waitForRoom();
            }
        } catch (RocksDBException failure) {
            throw corrupt(folder, failure);
        }
    }

    private void put(WriteBatch batch, byte[] key, byte[] value) {
        try {
            batch.put(key, value);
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

    long bytesOutsideCache() throws RocksDBException {
        return db.getLongProperty("rocksdb.estimate-table-readers-mem");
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
        // A lost manifest is an I/O error to RocksDB, and the binding has no code for a missing file or a bad sector.
        boolean damaged = (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory")
                || message.contains("Input/output error");
        return damaged ? CorruptException.inIndex(message) : new IllegalStateException(message, failure);
    }
}
