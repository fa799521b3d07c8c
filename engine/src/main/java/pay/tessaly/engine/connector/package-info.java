/**
 * Runs a provider's {@link pay.tessaly.engine.connector.Connector} inside each node, and keeps in the cluster what an outside adapter
 * would need a database for. Nothing here is particular to one provider.
 */
@NullMarked
package pay.tessaly.engine.connector;

import org.jspecify.annotations.NullMarked;
