# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Limits and approvals.
plant spending-forgotten approvals:1 approval/Spending 'sums.put(in.text(), in.number());' 'sums.put(in.text(), 0 * in.number());'
plant own-request-approved approvals:1 approval/Approvals 'found.wasAskedBy(by)' false
plant goodwill-unlimited approvals:1 payments/PaymentRoutes 'goodwill == 0 ||' 'goodwill >= 0 ||'
plant approver-unnamed approvals:1 api/Requesters '.approvedBy(approved.decider().key())' ''
