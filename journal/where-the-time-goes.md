# Where the time goes

**The questions that only separate machines can answer.** At full size, how far is a checkout's wait from the least that the hardware needs, in which hops, and what are the machines doing meanwhile?
Where does the system give out when the load, the data and the machines grow? The shapes are three servers of four cores, and the target's six of eight.
