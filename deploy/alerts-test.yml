# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: cells without a quorum page, summed over nodes, and short cells do not
    interval: 1m
    input_series:
      - {series: 'tidepool_cells{instance="a", healthy_members="3"}', values: 0 0 5x10}
      - {series: 'tidepool_cells{instance="b", healthy_members="2"}', values: 0 0 2x10}
      - {series: 'tidepool_cells{instance="b", healthy_members="5"}', values: 900x12}
    alert_rule_test:
      - {eval_time: 3m, alertname: TidepoolCellsWithoutQuorum}
      - {eval_time: 10m, alertname: TidepoolCellsWithoutSlack}
      - eval_time: 5m
        alertname: TidepoolCellsWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 7 cells have fewer than 4 healthy members
              action: "`tidepool status` names the nodes that they wait for, and says what else they need."

  - name: cells that wait for a vouch page, but not while their fifth member boots
    interval: 1m
    input_series:
      - {series: 'tidepool_cells_awaiting_vouch{instance="a"}', values: 0 900 0 0 3x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: TidepoolCellsAwaitVouch}
      - eval_time: 6m
        alertname: TidepoolCellsAwaitVouch
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "3 cells have too few members to rule out an old disk after a reboot"
              action: "Start a missing node. Or, if no disk was restored or cloned, run the `tidepool vouch NODE`, `rack:NAME` or `zone:NAME` that `tidepool status` prints."

  - name: a zone that stays alone after its reboot pages
    interval: 1m
    input_series:
      - {series: 'tidepool_disk_finding{instance="a", finding="asking"}', values: 0 1 0 1x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: TidepoolNodesAwaitWitnesses}
      - eval_time: 6m
        alertname: TidepoolNodesAwaitWitnesses
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "1 rebooted nodes cast no vote until they reach another zone"
              action: "Start another zone, or mend the network to it. Or, if no disk was restored, run the `tidepool vouch` that `tidepool status` prints."

  - name: a node that Prometheus does not know of is noticed, and one that it cannot scrape is not taken for that
    interval: 1m
    input_series:
      - {series: 'tidepool_nodes{instance="a", state="up"}', values: 1x20 2x20}
      - {series: 'tidepool_nodes{instance="a", state="down"}', values: 1x41}
      - {series: 'up{job="tidepool", instance="a"}', values: 1x41}
      - {series: 'up{job="tidepool", instance="b"}', values: 0x41}
    alert_rule_test:
      - {eval_time: 19m, alertname: TidepoolNodesUnknownToPrometheus}
      - eval_time: 40m
        alertname: TidepoolNodesUnknownToPrometheus
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "Prometheus lacks 1 of the nodes, so their cells are in no count"
              action: Have it find them through /v1/targets, as in docs/monitoring.md.

  - name: an agent that is dead or refused pages, and one that restarts does not
    interval: 1m
    input_series:
      - {series: 'up{job="tidepool-agent", instance="s1:7401"}', values: 1 0x10}
      - {series: 'up{job="tidepool-agent", instance="s2:7401"}', values: 1x4 0 1x5}
      - {series: 'tidepool_agent_not_ready{server="s3", reason="credential_revoked"}', values: 1x10}
      - {series: 'tidepool_agent_not_ready{server="s4", reason="barred"}', values: 1x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: TidepoolAgentDown
        exp_alerts:
          - exp_labels: {severity: page, job: tidepool-agent, instance: "s1:7401"}
            exp_annotations:
              summary: The agent at s1:7401 does not answer, so its server cannot fail over
              action: See `systemctl status tidepool-agent` there, unless the whole server is down.
      - eval_time: 5m
        alertname: TidepoolAgentNotReady
        exp_alerts:
          - exp_labels: {severity: page, server: s3, reason: credential_revoked}
            exp_annotations:
              summary: "s3 could not fail over: credential_revoked"
              action: Its agent's /readyz says more. `tidepool credential issue` replaces a credential that is refused.

  - name: lost cells page, summed over nodes
    interval: 1m
    input_series:
      - {series: 'tidepool_cells_lost{instance="a"}', values: 0 0 1x10}
      - {series: 'tidepool_cells_lost{instance="b"}', values: 0 0 2x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: TidepoolCellsLost}
      - eval_time: 4m
        alertname: TidepoolCellsLost
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "3 cells are lost: their members were wiped or removed"
              action: "`tidepool recover catalog && tidepool recover volumes` lists them. Then follow docs/disasters.md."

  - name: one node that is cut off does not make the others look held
    interval: 1m
    input_series:
      - {series: 'tidepool_nodes{instance="a", state="held"}', values: 2x10}
      - {series: 'tidepool_nodes{instance="b", state="held"}', values: 0x10}
      - {series: 'tidepool_nodes{instance="c", state="held"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: TidepoolNodesHeld}

  - name: repair is stalled only once swaps have stopped
    interval: 1m
    input_series:
      - {series: 'tidepool_cells{instance="a", healthy_members="6"}', values: 40x100}
      - {series: 'tidepool_repair_swaps_total{instance="a"}', values: 0+1x45 45x55}
    alert_rule_test:
      - {eval_time: 45m, alertname: TidepoolRepairStalled}
      - eval_time: 95m
        alertname: TidepoolRepairStalled
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 40 cells are short of members, and none is being repaired
              action: "`tidepool status` says why. Bring back the silent nodes, or add some."

  - name: one report of a rollback pages at once
    interval: 1m
    input_series:
      - {series: 'tidepool_rollback_reported{instance="a"}', values: 0x5}
      - {series: 'tidepool_rollback_reported{instance="b"}', values: 0 0 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: TidepoolRolledBack}
      - eval_time: 2m
        alertname: TidepoolRolledBack
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A storage server has seen a record that the cluster has forgotten, so a volume may get two primaries
              action: "`tidepool status` names it. Follow the runbook, under: The cluster has forgotten decisions."

  - name: an upgrade may take hours, but not days
    interval: 1m
    input_series:
      - {series: 'tidepool_upgrade_pending{instance="a"}', values: 1x1500}
    alert_rule_test:
      - {eval_time: 12h, alertname: TidepoolUpgradeUnfinished}
      - eval_time: 25h
        alertname: TidepoolUpgradeUnfinished
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The new release's protocol level has been off for a day, and with it the features that need it
              action: "`tidepool status` says which nodes or old callers it waits for, or that an operator holds it."

  - name: a nearly full catalog is one ticket
    interval: 1m
    input_series:
      - {series: 'tidepool_catalog_fullest_shard_ratio{instance="a"}', values: 0.79x6 0.85x6}
      - {series: 'tidepool_catalog_fullest_shard_ratio{instance="b"}', values: 0.79x6 0.8x6}
    alert_rule_test:
      - {eval_time: 6m, alertname: TidepoolCatalogNearlyFull}
      - eval_time: 13m
        alertname: TidepoolCatalogNearlyFull
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The catalog's fullest shard is 85% full
              action: At 100% it takes no new name. Finish any upgrade, delete volumes, or put new ones in another cluster.

  - name: a node near a limit is a ticket, and one that refuses growth pages
    interval: 1m
    input_series:
      - {series: 'tidepool_limit_used_ratio{instance="a", resource="memory"}', values: 0.5 0.75x6 0.8x5}
      - {series: 'tidepool_limit_used_ratio{instance="a", resource="disk"}', values: 0.69x13}
      - {series: 'tidepool_full{instance="a"}', values: 0x7 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: TidepoolNearLimit}
      - {eval_time: 7m, alertname: TidepoolFull}
      - eval_time: 7m
        alertname: TidepoolNearLimit
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, resource: memory}
            exp_annotations:
              summary: a uses 75% of the memory that it allows itself
              action: Give it a larger heap, more disk space or more open files. At 80% it refuses growth.
      - eval_time: 10m
        alertname: TidepoolFull
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: a refuses new cells, and writes that would grow its volumes
              action: "`tidepool status` says what it is short of. Give it more, or delete keys or volumes. Failovers go on."

  - name: a refused twin and each finding about a disk alert, but not a check that ends in time
    interval: 1m
    input_series:
      - {series: 'tidepool_disk_finding{instance="b", finding="asking"}', values: 1x3 0x12}
      - {series: 'tidepool_disk_finding{instance="b", finding="trusted"}', values: 0x3 1x12}
      - {series: 'tidepool_twin_refused{instance="a"}', values: 0 1x15}
      - {series: 'tidepool_disk_finding{instance="a", finding="suspect"}', values: 0 1x15}
      - {series: 'tidepool_disk_finding{instance="a", finding="copy"}', values: 0 1x15}
      - {series: 'tidepool_disk_finding{instance="a", finding="old"}', values: 0 1x15}
    alert_rule_test:
      - {eval_time: 3m, alertname: TidepoolDiskUnproven}
      - {eval_time: 3m, alertname: TidepoolFolderCopied}
      - eval_time: 12m
        alertname: TidepoolTwinRefused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "Another process tried to run under the name of a"
              action: "`tidepool status` gives its address. Give another cluster a cluster file of its own, and stop a node before its replacement starts."
      - eval_time: 12m
        alertname: TidepoolDiskUnproven
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, finding: suspect}
            exp_annotations:
              summary: "The disk of a is not proven (suspect), so its seats do not count in full"
              action: "Start any silent node, and see that repair is on. `tidepool status` says if cells need more than that."
      - eval_time: 12m
        alertname: TidepoolFolderCopied
        exp_alerts:
          - exp_labels: {severity: page, instance: a, finding: copy}
            exp_annotations:
              summary: "a runs on a copied data folder, whose seats do not vote"
              action: "Repair has not replaced them. `tidepool status` says whether cells need a recovery. Never vouch for a backup."
      - eval_time: 12m
        alertname: TidepoolDiskWasOld
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, finding: old}
            exp_annotations:
              summary: "a started on a disk that lacks writes which it had synced"
              action: "Repair replaces its seats. If nobody restored a snapshot, check the disk's write cache. A restart of the node ends this alert."

  - name: a path that drops large datagrams pages once it lasts
    interval: 1m
    input_series:
      - {series: 'tidepool_large_datagrams_dropped{instance="a"}', values: 0 1 0 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: TidepoolLargeDatagramsDropped}
      - eval_time: 6m
        alertname: TidepoolLargeDatagramsDropped
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: 1 nodes have a path that drops large datagrams
              action: "`tidepool status` names the paths. Raise their MTU, or let IP fragments through."
  - name: a lossy link and misplaced cells are tickets once they last
    interval: 1m
    input_series:
      - {series: 'tidepool_link_loss_ratio{instance="a"}', values: 0.5x40}
      - {series: 'tidepool_cells_misplaced{instance="a", flaw="rack"}', values: 3x40}
      - {series: 'tidepool_cells_misplaced{instance="b", flaw="rack"}', values: 4x40}
      - {series: 'tidepool_cells_misplaced{instance="b", flaw="far"}', values: 0x25 9x15}
    alert_rule_test:
      - eval_time: 6m
        alertname: TidepoolLinkLossy
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: a loses 50% of its round trips
              action: Check that machine's cable, port and load.
      - eval_time: 35m
        alertname: TidepoolCellsMisplaced
        exp_alerts:
          - exp_labels: {severity: ticket, flaw: rack}
            exp_annotations:
              summary: 7 cells are badly placed (rack)
              action: "`tidepool status` says how. Check the labels of nodes and servers, or add nodes."
  - name: a volume that stays on one copy
    interval: 1m
    input_series:
      - {series: 'tidepool_volumes_one_copy_oldest_seconds{instance="a"}', values: 0+60x70 0x10}
      - {series: 'tidepool_volumes_one_copy_oldest_seconds{instance="b"}', values: 600x80}
    alert_rule_test:
      - {eval_time: 59m, alertname: TidepoolVolumeHasOneCopy}
      - eval_time: 61m
        alertname: TidepoolVolumeHasOneCopy
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: "A volume has had only one copy for 1h 1m 0s"
              action: "`tidepool list --one-copy` names their primaries. Each needs a server in its zone that runs, has room and is not cordoned."
      - {eval_time: 75m, alertname: TidepoolVolumeHasOneCopy}
  - name: a bug that a node outlives
    interval: 1m
    input_series:
      - {series: 'tidepool_quarantined_replicas{instance="a"}', values: 0 0 1 0x10}
      - {series: 'tidepool_contained_faults_total{instance="a"}', values: 0 0 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: TidepoolReplicasQuarantined
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "A bug has taken out 1 replicas"
              action: "`tidepool status` names their nodes and volumes. If a release brought this, go back."
      - {eval_time: 10m, alertname: TidepoolReplicasQuarantined}
      - eval_time: 10m
        alertname: TidepoolBugContained
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: "a met a bug, and went on"
              action: Look for "A bug was contained" in its log, and report it.


  - name: refused callers and a credential near its end alert, but not one command with an old file
    interval: 1m
    input_series:
      - {series: 'tidepool_access_denied_total{instance="a", reason="unproven"}', values: 0+5x15}
      - {series: 'tidepool_lockouts_total{instance="a", reason="expired"}', values: 0x5 1+1x9}
      - {series: 'tidepool_lockouts_total{instance="a", reason="unknown_key"}', values: 0x5 40x9}
      - {series: 'tidepool_credential_soonest_expiry_seconds{instance="a"}', values: 0x15}
      - {series: 'tidepool_credential_soonest_expiry_seconds{instance="b"}', values: 605100x15}
    alert_rule_test:
      - {eval_time: 4m, alertname: TidepoolCallersRefused}
      - {eval_time: 4m, alertname: TidepoolCredentialExpiring}
      - {eval_time: 8m, alertname: TidepoolCallersRefused}
      - eval_time: 10m
        alertname: TidepoolCallersRefused
        exp_alerts:
          - exp_labels: {severity: page, reason: expired}
            exp_annotations:
              summary: "Nodes refuse a credential, key or token: expired"
              action: "A storage server that is refused cannot fail over. `tidepool status` says whose it is."
      - eval_time: 8m
        alertname: TidepoolCredentialExpiring
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A credential that is in use expires within a week
              action: "`tidepool credential list` says whose. Issue it again and replace the file, which needs no restart."

  - name: a stale token that keeps coming is a ticket and no page, and a member's doubt is neither
    interval: 1m
    input_series:
      - {series: 'tidepool_access_denied_total{instance="a", reason="unproven"}', values: 0+5x90}
      - {series: 'tidepool_access_denied_total{instance="a", reason="expired"}', values: 0x45 1+30x45}
      - {series: 'tidepool_lockouts_total{instance="a", reason="expired"}', values: 0x90}
    alert_rule_test:
      - {eval_time: 44m, alertname: TidepoolRequestsDenied}
      - {eval_time: 80m, alertname: TidepoolCallersRefused}
      - eval_time: 80m
        alertname: TidepoolRequestsDenied
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Some caller keeps showing a bad token, or asking for what it may not have
              action: "No failover depends on it. `tidepool status` says who it is."

  - name: a missing or missed backup is a ticket, and a node that has not heard of the last is none
    interval: 5m
    input_series:
      - {series: 'tidepool_last_backup_seconds{instance="a"}', values: 0x359 108000x360}
      - {series: 'tidepool_last_backup_seconds{instance="b"}', values: 0x720}
    alert_rule_test:
      - eval_time: 28h
        alertname: TidepoolBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No whole backup has been taken for over a day
              action: "Read the log of tidepool-backup, or run `tidepool backup`, which says what it cannot read."
      - {eval_time: 56h, alertname: TidepoolBackupOld}
      - eval_time: 58h
        alertname: TidepoolBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No whole backup has been taken for over a day
              action: "Read the log of tidepool-backup, or run `tidepool backup`, which says what it cannot read."
