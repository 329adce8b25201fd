# Bug 352: just after a forced recovery, `delete()` returned and the job went on

**Found by** an independent model tester of the core.

**How it showed.** The surviving catalog had missed the creation of 50 jobs that the surviving shard had. Of those deleted in the second before they were listed again, 6 to 18 kept running.

**Cause.** The front took a job that the catalog did not list for one that was gone, and never asked its shard.

**Fix.** It then deletes the job in its shard, as it does when the catalog is out of reach. The steward frees whatever name the job has been given meanwhile.

**Test.** `test_a_job_that_the_catalog_has_yet_to_list_again_is_deleted`.

**Cost.** To delete a job again now needs its shard's leader, and one more entry in each log.
