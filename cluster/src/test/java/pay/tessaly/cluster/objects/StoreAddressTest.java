package pay.tessaly.cluster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreAddressTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s3://pay/prod/eu?endpoint=https://h   | s3://pay/prod/eu/?endpoint=https://h                | true  | true
            s3://pay?endpoint=https://h           | s3://pay/?endpoint=https://H.:443/                  | true  | true
            s3://pay/a?endpoint=http://h&region=r | s3://pay/a?region=us-east-1&endpoint=http%3A%2F%2Fh | true  | true
            s3://pay/a?endpoint=https://h         | s3://pay/b?endpoint=https://h                       | false | true
            s3://pay/a?endpoint=https://h         | s3://two/a?endpoint=https://h                       | false | false
            s3://pay/a?endpoint=https://h         | s3://pay/a?endpoint=https://h:9000                  | false | false
            /mnt/a b                              | file:///mnt/a%20b/                                  | true  | true
            /mnt/a                                | /mnt//b/../a/./                                     | true  | true
            ../archive                            | ../archive/                                         | true  | true
            /mnt/a                                | /mnt/a/spare                                        | false | true
            /mnt/a                                | /mnt/ab                                             | false | false
            /mnt/a                                | s3://no                                             | false | false
            """)
    void addressesAreComparedByWhatTheyName(String one, String other, boolean isSame, boolean overlap) {
        assertThat(StoreAddress.isSame(one, other)).isEqualTo(isSame);
        assertThat(StoreAddress.overlap(one, other)).isEqualTo(overlap);
        assertThat(StoreAddress.overlap(other, one)).isEqualTo(overlap);
    }
}
