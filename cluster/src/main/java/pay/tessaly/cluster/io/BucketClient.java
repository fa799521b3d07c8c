package pay.tessaly.cluster.io;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.objects.BucketAddress;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * The SDK's client for one bucket. It calls only the endpoint that it is given, or the proxy for that: the SDK's searches for
 * credentials, a region and profiles are all left out, and with them its calls to a metadata service.
 */
final class BucketClient {
    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

    /** A connection stays with the address that it was dialled at, wherever the name has moved. */
    private static final Duration GREATEST_AGE = Duration.ofSeconds(30);

    private final BucketAddress address;
    private final Map<String, String> environment;
    private final int connections;
    private final Duration silence;
    private @Nullable S3Client client;

    /** @param silence a call fails once it has waited so long for the next byte of its answer */
    BucketClient(BucketAddress address, Map<String, String> environment, int connections, Duration silence) {
        this.address = address;
        this.environment = environment;
        this.connections = connections;
        this.silence = silence;
    }

    /** It takes about a second to load, so the first call makes it, and no reactor does. */
    synchronized S3Client get() throws IOException {
        if (client == null) {
            var credentials = AwsBasicCredentials.create(
                    variable(BucketStore.KEY_ID_VARIABLE), variable(BucketStore.SECRET_VARIABLE));
            var resolver = new BucketResolver();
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
                            .addExecutionInterceptor(resolver)
                            .retryStrategy(AwsRetryStrategy.doNotRetry())
                            .apiCallTimeout(LONGEST_CALL))
                    // Some stores keep the chunks' framing as content. Each object has its own authentication.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                    .httpClientBuilder(Apache5HttpClient.builder()
                            .maxConnections(connections)
                            .socketTimeout(silence)
                            .connectionTimeToLive(GREATEST_AGE)
                            .connectionMaxIdleTime(BucketResolver.LONGEST_IDLE)
                            .dnsResolver(resolver)
                            .expectContinueEnabled(false)
                            // The JVM's default context has the authorities that the operator has added.
                            .tlsSocketStrategy(DefaultClientTlsStrategy.createSystemDefault())
                            .httpRoutePlanner(new BucketRoutes(address.endpoint()))
                            // The SDK's own reading of the variables knows no loopback, ranges or domains.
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
