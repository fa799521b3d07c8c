package pay.tessaly.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.InstantSource;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModuleBoundariesTest {
    private static final String BASE = "pay.tessaly.base..";
    private static final String MONEY = "pay.tessaly.money..";
    private static final String CLUSTER = "pay.tessaly.cluster..";
    private static final String ENGINE = "pay.tessaly.engine..";
    private static final String[] NODE = {ENGINE, "pay.tessaly.backoffice..", "pay.tessaly.api..", "pay.tessaly.node.."
    };
    private static final String HTTP = "pay.tessaly.http..";
    private static final String GATEWAY = "pay.tessaly.gatewaysimulator..";
    private static final String STRIPE = "pay.tessaly.stripe..";
    private static final String LOAD = "pay.tessaly.load..";

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("pay.tessaly");

    private static final Pattern IMPURE_MEMBER = Pattern.compile("java\\.lang\\.System\\.(?!arraycopy).*"
            + "|java\\.time\\.\\w+\\.now\\(.*"
            + "|java\\..*\\.(random|randomUUID|shuffle|parallel|parallelStream)\\(.*");

    private static final ArchRule PURE = noClasses()
            .should()
            .dependOnClassesThat(resideInAnyPackage(
                            "java.io..",
                            "java.net..",
                            "java.nio.file..",
                            "java.nio.channels..",
                            "java.util.concurrent..",
                            "java.util.logging..",
                            "java.util.random..")
                    .or(belongToAnyOf(
                            Thread.class,
                            Runtime.class,
                            ProcessBuilder.class,
                            Timer.class,
                            Clock.class,
                            InstantSource.class,
                            Random.class,
                            SplittableRandom.class,
                            SecureRandom.class)))
            .orShould()
            .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                    "it is a clock, a random source or the environment",
                    access -> IMPURE_MEMBER
                            .matcher(access.getTarget().getFullName())
                            .matches()))
            .because("replicas must reach the same state: take time from the command, and return effects as data");

    @Test
    void moneyRulesUseNoIoClockThreadsOrRandomness() {
        PURE.check(PRODUCT.that(resideInAnyPackage(BASE, MONEY)));
    }

    @ParameterizedTest
    @ValueSource(classes = {ReadsTheClock.class, DrawsAtRandom.class, Prints.class})
    void purityRuleCatches(Class<?> offender) {
        JavaClasses classes = new ClassFileImporter().importClasses(offender);
        assertThatThrownBy(() -> PURE.check(classes)).hasMessageContaining("was violated");
    }

    @Test
    void clusterKnowsNothingOfPayments() {
        forbid(new String[] {CLUSTER, HTTP}, MONEY, GATEWAY, LOAD);
        forbid(new String[] {CLUSTER, HTTP}, NODE);
    }

    @Test
    void checkersShareNoLogicWithWhatTheyCheck() {
        forbid(new String[] {GATEWAY, LOAD}, BASE, MONEY, CLUSTER);
        forbid(new String[] {GATEWAY, LOAD}, NODE);
        forbid(NODE, GATEWAY, LOAD);
    }

    @Test
    void aNodesProcessNeedsNoLoadGeneratorOrBenchmark() {
        forbid(new String[] {"pay.tessaly.daemon..", GATEWAY, STRIPE}, LOAD, "pay.tessaly.cli..");
    }

    @Test
    void onlyTheWiringKnowsStripe() {
        forbid(
                new String[] {
                    BASE, MONEY, CLUSTER, HTTP, ENGINE, "pay.tessaly.backoffice..", "pay.tessaly.api..", GATEWAY, LOAD
                },
                STRIPE);
        forbid(new String[] {STRIPE}, GATEWAY);
    }

    @Test
    void clientNeedsNoneOfTheProduct() {
        forbid(new String[] {"pay.tessaly.client.."}, BASE, MONEY, CLUSTER, HTTP, GATEWAY, LOAD);
        forbid(new String[] {"pay.tessaly.client.."}, NODE);
    }

    @Test
    void packagesFormNoCycles() {
        slices().matching("pay.tessaly.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void consensusLibraryStaysInOnePackage() {
        noClasses()
                .that()
                .resideOutsideOfPackage("pay.tessaly.cluster.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(PRODUCT);
    }

    private static void forbid(String[] users, String... used) {
        noClasses()
                .that()
                .resideInAnyPackage(users)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(used)
                .check(PRODUCT);
    }

    static final class ReadsTheClock {
        long now() {
            return System.nanoTime();
        }
    }

    static final class DrawsAtRandom {
        double draw() {
            return Math.random();
        }
    }

    static final class Prints {
        void print() {
            System.out.println();
        }
    }
}
