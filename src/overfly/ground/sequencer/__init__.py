"""The sequencer: the part of a leader that owns the ledger, the one fenced writer and all else that is global."""
