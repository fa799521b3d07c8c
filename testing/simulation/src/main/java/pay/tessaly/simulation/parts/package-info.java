/** Takes every part of a shard's state through all that can happen to it. */
package pay.tessaly.simulation.parts;
