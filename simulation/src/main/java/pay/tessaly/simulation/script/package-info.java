/** Orders of events that are too rare to be drawn at random, played letter by letter. */
package pay.tessaly.simulation.script;
