# Running a busy node in cycles

## Problem

On 300 half-core nodes, only 23% of the bad day's CPU worked on the bytes of messages. Wake-ups, interrupts and the event loop took 218 µs per message,
client sockets 264, and traffic between nodes 188. The loop woke for every packet and for every task of another thread, so most of its writes and fsyncs had few items.

## Design

`CyclingIoLoop` starts at most one iteration per interval, and sleeps outside `epoll_wait` in between. An iteration already polled, ran all tasks and
wrote once per peer, and both logs already committed whatever was queued. So no stage changed: a longer iteration makes every batch larger.
`CyclePolicy` holds the rule for production and the simulation.
