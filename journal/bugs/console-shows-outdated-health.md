# The console showed "Cluster healthy" during an outage

- **Found by** an independent model tester of the console.
- **Symptom.** The page kept its old content, unmarked, for 15 s.
- **Cause.** A panel was marked only after its request had failed, and health queued behind searches.
- **Fix.** A panel with no update for 5 s is marked, and the cluster view is cleared when it is left. Health has its own request slots; no test covers that part.
- **Cost.** None.
- **Test.** `TestConsole/*/unanswered_panel`.
