# Where the time goes

## The question for many machines
One machine cannot carry 40,000 messages a second to 320,000 connections, and there the load generator and the nodes share their cores.
So it cannot tell which phase of a revocation is slow at peak traffic with default settings, nor whether the nodes then compute, send or wait.
