# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The connector for Stripe, and the log of its transactions.
plant intent-has-no-key stripe:4 stripe/Intents "order.key() + '/' + number, " 'api.newKey(), '
plant refund-has-no-key stripe:10 stripe/Outflows 'form, order.key(), ' 'form, api.newKey(), '
plant stored-500-declines stripe:9 stripe/Outflows 'answer.isRefusal() && (answer.isStored()' '(answer.isStored()'
plant kronur-unconverted stripe:2 stripe/Amounts 'Math.multiplyExact(amount, 100)' amount
plant fees-unbooked stripe:2 stripe/Transactions 'if (isOurs && fee != 0)' 'if (false)'
plant any-currency-sold stripe:2 connector/BuiltInAdapter 'account.currencies().contains(order.currency())' true
plant late-rows-unswept LateRowsTest:itsEventSetsTheSweepsGoing connector/LogDuty 'i < SWEEPS.size()' 'i < 0'
plant swept-rows-repeated stripe:1 connector/TransactionLog 'history.find(keyOf(transaction)) != null' false
plant returned-fee-booked-as-fee stripe:1 reconcile/Reconciliation 'case FEE_REVERSAL -> EntryKind.GATEWAY_FEE_REVERSED' 'case FEE_REVERSAL -> EntryKind.GATEWAY_FEE'
plant reserve-opens-a-break stripe:3 stripe/Transactions '!OF_RESERVES.contains(typeOf(transaction))' true
