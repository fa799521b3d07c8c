# shellcheck shell=bash
# Rules that keep money from moving twice, each with the test that shows it.
plant hidden-capture-gets-new-key HiddenCaptureTest gateway/GatewayProfile '? canCaptureTwice() :' '? false :'
plant trust-search-lag LongWaitsTest gateway/CallSafety 'nowMs + GatewayProfile.TOLERATED_SEARCH_LAG_MS' nowMs
plant lost-clusters-key-sent CallSafetyTest gateway/KeyBounds 'use.mayHaveRun() &&' 'use.oursMayHaveRun() &&'
plant listed-capture-made-again ForgottenKeyTest:aHiddenCaptureThatTheListOrTheFeedShowsLaterIsNotMadeAgain checkout/Restoration \
  '-> doubtAgain(id, part, context)' '-> Verdict.OK'
plant paid-card-behind-a-gap UnshownAttemptsTest:theCardThatPaidIsFoundBehindFailedChallenges recovery/LostAttempts 'mayHaveGap ?' 'false ?'
plant payout-to-swapped-account BindingUpgradeTest:whereNothingIsOnRecordAnOpenPayoutIsLeftToAnOperator gateway/Gateways \
  'accounts.get().mayHaveGoneElsewhere(place, sinceMs)' false
plant approval-covers-any-change ApprovalOnceTest:anApprovalOfABreakThatHasChangedFails approval/SavedRequest \
  'return amount == amountNow' 'return true || amount == amountNow'
plant early-chargeback-frees-reserve ReserveOrdersTest finance/Reserves 'hasNewRules() && entry.deferral() != null' false
plant restore-pays-out-reserve RestoredBooksTest finance/Reserves 'reserve.noteShare(amount, lacking)' 'reserve.noteShare(amount, 0)'
