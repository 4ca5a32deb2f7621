# The redesign on many machines

## Questions

One machine cannot carry 120,000 instructions a second among enough replicas to use hubs, and the simulator has missed a real collapse before.

1. On 120 machines, are latency and CPU lower than those of `2df30fc`, and where does the time go?
2. Which rows of the fault table hold there, and does the simulator predict them?
3. Do 1,000 members start, and carry the load?
