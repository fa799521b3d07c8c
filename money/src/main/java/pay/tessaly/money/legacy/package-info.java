/** Finds what releases before 0.4 booked wrongly. The rules that replay their logs stay beside the rules of today. */
package pay.tessaly.money.legacy;
