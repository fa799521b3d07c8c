# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The connector for Stripe, and the log of its transactions.
plant intent-has-no-key stripe stripe/Intents "order.key() + '/' + number, " 'api.newKey(), '
plant refund-has-no-key stripe stripe/Outflows 'form, order.key(), ' 'form, api.newKey(), '
plant stored-500-declines stripe stripe/Outflows 'answer.isRefusal() && (answer.isStored()' '(answer.isStored()'
plant kronur-unconverted stripe stripe/Amounts 'Math.multiplyExact(amount, 100)' amount
plant fees-unbooked stripe stripe/Transactions 'if (isOurs && fee != 0)' 'if (false)'
plant any-currency-sold stripe connector/BuiltInAdapter 'account.currencies().contains(order.currency())' true
plant late-rows-unswept stripe connector/LogDuty 'i < SWEEPS.size()' 'i < 0'
plant swept-rows-repeated stripe connector/TransactionLog 'history.find(keyOf(transaction)) != null' false
plant returned-fee-booked-as-fee stripe reconcile/Reconciliation 'case FEE_REVERSAL -> EntryKind.GATEWAY_FEE_REVERSED' 'case FEE_REVERSAL -> EntryKind.GATEWAY_FEE'
plant reserve-opens-a-break stripe stripe/Transactions '!OF_RESERVES.contains(typeOf(transaction))' true
