# shellcheck shell=bash
for suite in faults namesakes five-namesakes; do
  plant "no-claims-in-$suite" "$suite" replica/Claim 'return log.knowsClaims()' 'return false && log.knowsClaims()' \
    '|| reactor.view()' '&& reactor.view()'
done
plant old-holder-counts namesakes replica/PeerLink 'held && claims[from] == log.claim(from)' held \
  ' && claims[replicaId] == claim.number()' '' 'heard > log.claim(ofReplicaId)' 'ofReplicaId != replicaId'
