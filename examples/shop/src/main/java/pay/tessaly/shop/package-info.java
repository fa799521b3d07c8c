/** An example: {@link pay.tessaly.shop.Shop} is the code to copy, and {@link pay.tessaly.shop.OneOrder} plays its day. */
@NullMarked
package pay.tessaly.shop;

import org.jspecify.annotations.NullMarked;
