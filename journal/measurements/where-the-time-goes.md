# Where the time of the main job goes

## The question for separate machines

On one host, 14 machines share a processor, and 4 gateways batch what 1,600 would not. What limits a rebuild on 200 machines with 2,400 disks, 1,600 real gateways
and 40,000 volumes: the start, the processor, the links, the busiest sender, or the coordination? At which load does that cluster break? The smallest cluster that
answers is the full one. A cluster of 14 nodes checks the scripts first.
