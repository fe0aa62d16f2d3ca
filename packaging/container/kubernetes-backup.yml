# A daily backup, kept for 14 days. See docs/kubernetes.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tidepool-backups
spec:
  # Name a class that does not depend on this Tidepool cluster, as the default one might.
  storageClassName: tidepool-backups
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 20Gi}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: tidepool-backup
spec:
  # The alert TidepoolBackupOld expects one a day.
  schedule: "@daily"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      # One that hung would hold up all later ones.
      activeDeadlineSeconds: 21600
      template:
        metadata:
          labels: {app: tidepool-backup}
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
          containers:
            - name: backup
              image: tidepool:0.9.0
              command: [/opt/tidepool/lib/keep-backups]
              args: [/backups, "14"]
              env:
                - {name: TIDEPOOL_CLUSTER, value: /etc/tidepool/secret/backup.credential}
              resources:
                requests: {cpu: 500m, memory: 1Gi}
                limits: {memory: 1Gi}
              securityContext:
                allowPrivilegeEscalation: false
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: secret, mountPath: /etc/tidepool/secret}
          volumes:
            - name: backups
              persistentVolumeClaim: {claimName: tidepool-backups}
            - name: secret
              secret: {secretName: tidepool-backup, defaultMode: 0440}
