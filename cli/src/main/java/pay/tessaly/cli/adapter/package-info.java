/** Checks a gateway's adapter from outside, against the protocol and against the profile that it declares. */
@NullMarked
package pay.tessaly.cli.adapter;

import org.jspecify.annotations.NullMarked;
