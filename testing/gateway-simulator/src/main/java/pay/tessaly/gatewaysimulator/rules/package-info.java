/** The gateway's behaviour, apart from sockets and real time, so that a seeded simulation can run it too. */
@NullMarked
package pay.tessaly.gatewaysimulator.rules;

import org.jspecify.annotations.NullMarked;
