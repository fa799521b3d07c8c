/** Checks a settlement file against the journal. */
package pay.tessaly.cli.settlement;
