# Fewer telecommands

## The problem

A telecommand crosses about six links, and most are answered. Such messages are the satellites' main cost.

## What was changed

- A command's second copy waits until the first is overdue, if a copy that leaves then would still be in time. A satellite's later commands for a job are copied at once, since they may take work away.
- Word of another holder was timed from the job's start. A satellite's belief in a copy is no older than the output, so it is now timed from that, and most jobs end before any belief lapses.
- A report that was made before word of its job's end could have arrived no longer causes that word to be sent again. Each such answer also cost two reads of the records.

## Measured

The run was a simulation of 757 jobs, from hours 12 to 13.5 of the generated Kestrel day of seed 11, under churn. Each change has its own row.

| a job | before | after |
|---|--:|--:|
| commands by their reserved routes | 4.6 | 4.4 |
| second copies and repeats | 4.9 | 3.3 |
| word of other holders | 4.3 | 0.9 |
| ends, when first told | 5.3 | 5.0 |
| ends, in answer to a report | 3.3 | 2.0 |
| all others | 5.0 | 5.3 |
| **telecommands** | **27.3** | **20.8** |
| their hops | 161 | 126 |
| searches for a route | 22.9 | 18.4 |

The median wait was 38.8 minutes before and 38.7 after, p95 was 77.6 and 73.3, and there were 358 and 309 new plans. One slice cannot show a gain of that size, but it shows no cost.
In this run only first plans let their second copies wait. A repair's commands to satellites that are new to the job now do too.

## What is left

The aim was ten. Each satellite of a plan needs its command and word of the end, and those alone are 9.4. Most second copies cannot wait, since plans begin as soon as a command can be there.
Word of lost holders, 2.3 a job, protects data and was left alone.
