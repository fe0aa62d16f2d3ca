# An agent on each machine with the label tidepool-agent=server. See docs/kubernetes.md.
# A drain leaves a DaemonSet's pods alone, so the storage server has its agent until it has stopped.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: tidepool-agent
value: 1000000000
description: A storage server cannot fail over without its agent.
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: tidepool-agent
spec:
  selector:
    matchLabels: {app: tidepool-agent}
  template:
    metadata:
      labels: {app: tidepool-agent}
    spec:
      nodeSelector: {tidepool-agent: server}
      priorityClassName: tidepool-agent
      tolerations:
        - operator: Exists
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400}
      initContainers:
        - name: own-folders
          image: tidepool:0.9.0
          command: [chown, "7400:7400", /var/lib/tidepool-agent, /run/tidepool-agent]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidepool-agent}
            - {name: socket, mountPath: /run/tidepool-agent}
      containers:
        - name: agent
          image: tidepool:0.9.0
          args:
            - agent
            - --server=$(MACHINE)
            - --cluster=/etc/tidepool-agent/$(MACHINE).credential
            - --data=/var/lib/tidepool-agent
            - --socket=/run/tidepool-agent/agent.sock
            - --socket-group=7400
            - --metrics-bind=0.0.0.0:7401
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources:
            requests: {cpu: 250m, memory: 512Mi}
            limits: {memory: 512Mi}
          startupProbe:
            httpGet: {port: 7401, path: /healthz}
            failureThreshold: 60
          livenessProbe:
            httpGet: {port: 7401, path: /healthz}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {port: 7401, path: /readyz}
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidepool-agent}
            - {name: socket, mountPath: /run/tidepool-agent}
            - {name: credential, mountPath: /etc/tidepool-agent, readOnly: true}
      volumes:
        - name: data
          hostPath: {path: /var/lib/tidepool-agent, type: DirectoryOrCreate}
        - name: socket
          hostPath: {path: /run/tidepool-agent, type: DirectoryOrCreate}
        # A Secret is the same for all of a DaemonSet's pods, so it would give each machine every server's credential.
        - name: credential
          hostPath: {path: /etc/tidepool-agent, type: Directory}
