/** What limited API keys have moved in the last day, and their requests that await another key's approval. */
package pay.tessaly.money.approval;
