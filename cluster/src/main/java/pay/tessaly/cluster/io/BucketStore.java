package pay.tessaly.cluster.io;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.ObjectStore;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Objects in an S3-compatible bucket. It calls only the endpoint that it is given: the SDK's searches for credentials, a region,
 * profiles and proxies are all left out, and with them its calls to a metadata service.
 */
public final class BucketStore implements ObjectStore {
    public static final String KEY_ID_VARIABLE = "TPAY_S3_ACCESS_KEY_ID";
    public static final String SECRET_VARIABLE = "TPAY_S3_SECRET_ACCESS_KEY";
    static final String VARIABLES = KEY_ID_VARIABLE + " and " + SECRET_VARIABLE;

    private static final int CONNECTIONS = 64;

    /** It only frees a thread. A caller repeats a late call much sooner. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);
    private static final int FORBIDDEN = 403;
    private static final int PRECONDITION_FAILED = 412;

    private final BucketAddress address;
    private final Map<String, String> environment;
    private final StoreThreads threads = new StoreThreads(CONNECTIONS);
    private final StoreThreads rangeThreads = new StoreThreads(CONNECTIONS);
    private @Nullable S3Client client;

    /** @throws IllegalArgumentException if it isn't a bucket's address */
    public BucketStore(String url, Map<String, String> environment) {
        address = BucketAddress.parse(url);
        this.environment = environment;
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
        return call(
                        "write",
                        name,
                        s3 -> s3.putObject(put -> put.bucket(address.bucket()).key(keyOf(name)), bodyOf(content)))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String name, byte[] content) {
        return call("write", name, s3 -> {
            try {
                s3.putObject(
                        put -> put.bucket(address.bucket()).key(keyOf(name)).ifNoneMatch("*"), bodyOf(content));
                return true;
            } catch (S3Exception refusal) {
                if (refusal.statusCode() != PRECONDITION_FAILED) {
                    throw refusal;
                }
                return false;
            }
        });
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
        return call(readers, "read", name, s3 -> {
            try {
                return Optional.of(s3.getObjectAsBytes(get ->
                                get.bucket(address.bucket()).key(keyOf(name)).range(range))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public CompletableFuture<List<String>> list(String folder, String after) {
        String prefix = keyOf(folder.isEmpty() ? "" : folder + '/');
        return call(
                "list",
                folder,
                s3 -> s3
                        .listObjectsV2Paginator(list -> list.bucket(address.bucket())
                                .prefix(prefix)
                                .delimiter("/")
                                .startAfter(after.isEmpty() ? null : prefix + after))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                page.contents().stream().map(S3Object::key),
                                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                        .filter(key -> key.startsWith(prefix))
                        .map(key -> key.substring(prefix.length()).split("/", 2)[0])
                        .filter(name -> name.compareTo(after) > 0)
                        .distinct()
                        .sorted()
                        .toList());
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return call(
                        "delete",
                        name,
                        s3 -> s3.deleteObject(
                                delete -> delete.bucket(address.bucket()).key(keyOf(name))))
                .thenAccept(_ -> {});
    }

    private String keyOf(String name) {
        return address.prefix() + name;
    }

    private <T> CompletableFuture<T> call(String verb, String name, Function<S3Client, T> request) {
        return call(threads, verb, name, request);
    }

    /** Whatever an answer makes the SDK throw is the store's fault, and mustn't stop the node. */
    private <T> CompletableFuture<T> call(
            StoreThreads callers, String verb, String name, Function<S3Client, T> request) {
        return callers.call(
                verb + " s3://" + address.bucket() + '/' + keyOf(name) + " at " + address.endpoint(), () -> {
                    try {
                        return request.apply(client());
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

    /** It takes about a second to load, so the first call makes it, and no reactor does. */
    private synchronized S3Client client() throws IOException {
        if (client == null) {
            var credentials = AwsBasicCredentials.create(variable(KEY_ID_VARIABLE), variable(SECRET_VARIABLE));
            client = S3Client.builder()
                    .endpointOverride(address.endpoint())
                    .forcePathStyle(true)
                    .region(Region.of(address.region()))
                    .credentialsProvider(StaticCredentialsProvider.create(credentials))
                    .defaultsMode(DefaultsMode.STANDARD)
                    .dualstackEnabled(false)
                    .fipsEnabled(false)
                    .overrideConfiguration(all -> all.defaultProfileFile(
                                    ProfileFile.aggregator().build())
                            .retryStrategy(AwsRetryStrategy.doNotRetry())
                            .apiCallTimeout(LONGEST_CALL))
                    // Some stores keep the chunks' framing as content. Each object has its own authentication.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                    .httpClientBuilder(Apache5HttpClient.builder()
                            .maxConnections(2 * CONNECTIONS)
                            .socketTimeout(SILENCE)
                            .expectContinueEnabled(false)
                            .proxyConfiguration(ProxyConfiguration.builder()
                                    .useEnvironmentVariableValues(false)
                                    .useSystemPropertyValues(false)
                                    .build()))
                    .build();
        }
        return client;
    }

    private String variable(String name) throws IOException {
        String value = environment.getOrDefault(name, "").strip();
        if (value.isEmpty()) {
            throw new IOException(name + " isn't set");
        }
        return value;
    }
}
