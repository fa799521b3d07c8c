# shellcheck shell=bash
# A hold whose order was lost is lent to an order with another card.
plant search-ignores-card lost-orders:1 gateway/HttpAnswers '!operation.isOnAnotherCard(terms)' true
plant callback-ignores-card lost-orders:1 gateway/Fingerprint 'terms.isEmpty() ?' 'true ?'
