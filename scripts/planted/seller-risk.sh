# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Reserves, balances to keep and debts.
plant reserve-released-early seller-risk:1 finance/Reserves 'noted.atMs + plan.periodMs' 'noted.atMs + plan.periodMs / 2'
plant reserve-not-drawn seller-risk:1 finance/Reserves 'change < 0' 'change < -500'
plant run-keeps-nothing seller-risk:1 finance/SellerTerms 'keep.getOrDefault(currency, 0L)' '0 * keep.getOrDefault(currency, 0L)'
plant debt-settled-twice seller-risk:1 finance/Debts 'known != null' 'known != null && nowMs < 0'
