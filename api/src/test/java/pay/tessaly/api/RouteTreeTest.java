package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteTreeTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            /,                  /
            /?a=/b,             /
            /v1/a/all,          /v1/a/all
            /v1/a/allx,         /v1/a/{id}
            /v1/a/,             /v1/a/{id}
            /v1/a/7?next=/b/8,  /v1/a/{id}
            /v1/a/all/b/8,      /v1/a/{id}/b/{other}
            /v1/a/7/b/8/,       null
            /v1/a,              null
            v1/a/7,             null
            '',                 null
            """)
    void findsAPathsRoute(String target, String expected) {
        RouteTree<String> tree = new RouteTree<>();
        List.of("/", "/v1/a/{id}", "/v1/a/all", "/v1/a/{id}/b/{other}").forEach(path -> tree.add(path, path));
        assertThat(String.valueOf(tree.find(new Target(target), _ -> true))).isEqualTo(expected);
    }

    @Test
    void decodesEachSegment() {
        var target = new Target("/v1/a%2Fb/c?d=/e");
        assertThat(List.of(target.segment(2), target.segment(3), target.segment(2)))
                .containsExactly("a/b", "c", "a/b");
    }
}
