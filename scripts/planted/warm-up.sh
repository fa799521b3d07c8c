# shellcheck shell=bash
# What a node that rehearses may be given, and what may wait for it.
plant cold-node-leads warming-up:1 replica/Voter 'shared.warmUp().holdsBack()' false
plant cold-node-is-ready warming-up:1 cluster/Readiness 'warmUp.holdsBack()' false
plant held-back-for-ever warming-up:2 cluster/replica/WarmUp 'nowMs - beganMs < MAX_HOLD_MS' true
plant cold-leaders-hold-back warming-up:1 tessaly/cluster/Node 'warmUp.update(leadsPayments(),' 'warmUp.update(false,'
