package pay.tessaly.cluster.io;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.objects.BucketAddress;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects in an S3-compatible bucket. A status of 200 proves nothing by itself, since a proxy may answer in the bucket's place. */
public final class BucketStore implements ObjectStore {
    public static final String KEY_ID_VARIABLE = "TPAY_S3_ACCESS_KEY_ID";
    public static final String SECRET_VARIABLE = "TPAY_S3_SECRET_ACCESS_KEY";
    static final String VARIABLES = KEY_ID_VARIABLE + " and " + SECRET_VARIABLE;

    private static final int CONNECTIONS = 64;

    /** It only frees a thread. A caller repeats a late call much sooner. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private static final Duration LONGEST_TRANSFER = Duration.ofHours(2);

    /** A large upload is given as long as it takes at this rate. Buffers on the way hide its progress, so it may be silent all that time. */
    private static final int LEAST_BYTES_PER_S = 4000;

    private static final RetryStrategy PAGE_RETRIES = AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(8)
            .circuitBreakerEnabled(false)
            .build();

    private static final int NOT_FOUND = 404;
    private static final int FORBIDDEN = 403;
    private static final int PRECONDITION_FAILED = 412;

    private record Read(String name, @Nullable String range) {}

    private final BucketAddress address;
    private final BucketClient client;
    private final BucketClient uploadClient;
    private final StoreThreads threads = new StoreThreads(CONNECTIONS);
    private final StoreThreads rangeThreads = new StoreThreads(CONNECTIONS);
    private final LargeUploads uploads = new LargeUploads(CONNECTIONS);

    /** The reads that wait for a thread, and the large ones whose bytes are arriving. A repeat could only slow these down, so it joins them. */
    private final Map<Read, CompletableFuture<Optional<byte[]>>> joinable = new ConcurrentHashMap<>();

    /** @throws IllegalArgumentException if it isn't a bucket's address */
    public BucketStore(String url, Map<String, String> environment) {
        address = BucketAddress.parse(url);
        client = new BucketClient(address, environment, 2 * CONNECTIONS, SILENCE);
        uploadClient = new BucketClient(address, environment, CONNECTIONS, LONGEST_TRANSFER);
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return write(name, content, null).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return write(name, content, "*");
    }

    private CompletableFuture<Boolean> write(String name, byte[] content, @Nullable String ifNoneMatch) {
        boolean isLarge = content.length >= LARGE_BYTES;
        Duration limit = SILENCE.multipliedBy(2).plusSeconds(content.length / LEAST_BYTES_PER_S);
        return call(isLarge ? uploads : threads, isLarge ? uploadClient : client, "write", name, s3 -> {
            try {
                String tag = s3.putObject(
                                put -> put.bucket(address.bucket())
                                        .key(keyOf(name))
                                        .ifNoneMatch(ifNoneMatch)
                                        .overrideConfiguration(call -> call.apiCallTimeout(limit)),
                                bodyOf(content))
                        .eTag();
                requireStored(s3, name, content, tag);
                return true;
            } catch (S3Exception refusal) {
                if (ifNoneMatch == null || refusal.statusCode() != PRECONDITION_FAILED) {
                    throw refusal;
                }
                return false;
            }
        });
    }

    /** Most buckets answer a write with its digest. One that encrypts under a key of its own doesn't, and must show the object instead. */
    private void requireStored(S3Client s3, String name, byte[] content, @Nullable String tag) {
        if (tag != null && tag.contains(HexFormat.of().formatHex(Md5Utils.computeMD5Hash(content)))) {
            return;
        }
        if (listed(s3, name).isEmpty()) {
            throw SdkClientException.create("it answered as if it had stored the object, but doesn't list it");
        }
    }

    private Optional<S3Object> listed(S3Client s3, String name) {
        return s3
                .listObjectsV2(list -> list.bucket(address.bucket())
                        .prefix(keyOf(name))
                        .maxKeys(1)
                        .overrideConfiguration(call -> call.apiCallTimeout(SILENCE)))
                .contents()
                .stream()
                .filter(object -> object.key().equals(keyOf(name)))
                .findAny();
    }

    /** {@code fromBytes} would copy it. */
    private static RequestBody bodyOf(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name) {
        return read(threads, name, null);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String name, int from, int length) {
        return read(rangeThreads, name, "bytes=" + from + '-' + (from + length - 1));
    }

    private CompletableFuture<Optional<byte[]>> read(StoreThreads readers, String name, @Nullable String range) {
        Read read = new Read(name, range);
        CompletableFuture<Optional<byte[]>> outcome = new CompletableFuture<>();
        var underWay = joinable.putIfAbsent(read, outcome);
        if (underWay != null) {
            return underWay.copy();
        }
        var _ = call(readers, client, "read", name, s3 -> fetch(s3, read, outcome))
                .whenComplete((found, failure) -> {
                    joinable.remove(read, outcome);
                    if (failure == null) {
                        outcome.complete(found);
                    } else {
                        outcome.completeExceptionally(failure);
                    }
                });
        return outcome.copy();
    }

    private Optional<byte[]> fetch(S3Client s3, Read read, CompletableFuture<Optional<byte[]>> outcome) {
        joinable.remove(read, outcome);
        try {
            return Optional.of(s3.getObject(
                    get -> get.bucket(address.bucket())
                            .key(keyOf(read.name))
                            .range(read.range)
                            .overrideConfiguration(call ->
                                    call.apiCallTimeout(LONGEST_TRANSFER).putHeader("Cache-Control", "no-cache")),
                    (head, body) -> {
                        if (head.contentLength() == null || head.contentLength() >= LARGE_BYTES) {
                            var _ = joinable.putIfAbsent(read, outcome);
                        }
                        return body.readAllBytes();
                    }));
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        }
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        String prefix = keyOf(folder.isEmpty() ? "" : folder + '/');
        return call(
                "list",
                folder,
                s3 -> keysUnder(s3, prefix, after).stream()
                        .filter(key -> key.startsWith(prefix))
                        .map(key -> key.substring(prefix.length()).split("/", 2)[0])
                        .filter(name -> name.compareTo(after) > 0)
                        .distinct()
                        .sorted()
                        .toList());
    }

    private List<String> keysUnder(S3Client s3, String prefix, String after) {
        var request = ListObjectsV2Request.builder()
                .bucket(address.bucket())
                .prefix(prefix)
                .delimiter("/")
                .startAfter(after.isEmpty() ? null : prefix + after);
        List<String> keys = new ArrayList<>();
        while (true) {
            ListObjectsV2Response page = s3.listObjectsV2(request.build());
            keysOn(page).forEach(keys::add);
            if (!page.isTruncated()) {
                return keys;
            }
            // A caller's repeat would start again at the first page.
            request.continuationToken(page.nextContinuationToken())
                    .overrideConfiguration(call -> call.addPlugin(
                            config -> config.overrideConfiguration(all -> all.retryStrategy(PAGE_RETRIES))));
        }
    }

    /** The SDK reads any other page, or none, as a listing with no keys. */
    private static Stream<String> keysOn(ListObjectsV2Response page) {
        if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
            throw SdkClientException.create("its answer isn't a whole listing");
        }
        return Stream.concat(
                page.contents().stream().map(S3Object::key),
                page.commonPrefixes().stream().map(CommonPrefix::prefix));
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return call("delete", name, s3 -> {
                    try {
                        s3.deleteObject(
                                delete -> delete.bucket(address.bucket()).key(keyOf(name)));
                    } catch (S3Exception refusal) {
                        if (refusal.statusCode() != NOT_FOUND || refusal instanceof NoSuchBucketException) {
                            throw refusal;
                        }
                    }
                    return name;
                })
                .thenAccept(_ -> {});
    }

    private String keyOf(String name) {
        return address.prefix() + name;
    }

    private <T> CompletableFuture<T> call(String verb, String name, Function<S3Client, T> request) {
        return call(threads, client, verb, name, request);
    }

    /** Whatever an answer makes the SDK throw is the store's fault, and mustn't stop the node. */
    private <T> CompletableFuture<T> call(
            StoreCallers callers, BucketClient through, String verb, String name, Function<S3Client, T> request) {
        return callers.call(
                verb + " s3://" + address.bucket() + '/' + keyOf(name) + " at " + address.endpoint(), () -> {
                    try {
                        return request.apply(through.get());
                    } catch (AwsServiceException refusal) {
                        throw new IOException(describe(refusal), refusal);
                    } catch (RuntimeException failure) {
                        throw new IOException(
                                failure instanceof SdkException known ? known.rawMessage() : failure.toString(),
                                failure);
                    }
                });
    }

    private static String describe(AwsServiceException refusal) {
        var details = refusal.awsErrorDetails();
        return "it answered " + refusal.statusCode()
                + (details.errorCode() == null ? "" : " " + details.errorCode() + " (" + details.errorMessage() + ")")
                + (refusal.statusCode() == FORBIDDEN
                        ? "; check " + VARIABLES + ", the region, and that the key may get, put, list and delete there"
                        : "");
    }
}
