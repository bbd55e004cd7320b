# The collapse at the day's peak

## The question

[On twelve machines](a-day-on-twelve-machines.md#the-same-day-with-a-bound), Kestrel at speed 40 collapsed at the day's peak with no fault, and the run's events were not kept.
What are the extra pieces that the satellites store, what breaks the plans, and when does the bound begin? One machine cannot say, since its hosts share one disk and one set of cores.
