# Removing expunged mail from the index

## Problem

The processor of a range sent its expunges to all members, once. A member that was down kept those terms for ever. So did
one that received a message's terms after its expunge, as in a rebuild while another recipient still holds the body.

## Options

- Marking an expunged sequence as covered blocks late terms, but fragments the coverage of the spare member without bound.
- Chosen: each member reads expunges from its own replica of the outputs, from a cursor that it commits with its index.
  Storing a range lowers the cursor to that range. `DeferredRunnerTest` checks the stores after random faults.

## Cost

The guess was 4 µs per message. It was 9, and after a slot move a tenth of a core, because each pass of a rebuild read the
history again. Now a processor reports which outputs are not expunges, the sweep remembers those that it has read, and it
reads at most 12,800 outputs per second and core. The first change alone gave 1-2 µs; a slot move was not measured again.
