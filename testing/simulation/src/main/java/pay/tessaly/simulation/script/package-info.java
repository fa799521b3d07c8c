/** Orders of events that are too rare to be drawn at random, played message by message. */
package pay.tessaly.simulation.script;
