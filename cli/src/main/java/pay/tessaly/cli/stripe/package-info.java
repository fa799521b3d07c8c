/** {@code tpay check-stripe}, which runs the connector against a user's own Stripe sandbox. */
@NullMarked
package pay.tessaly.cli.stripe;

import org.jspecify.annotations.NullMarked;
