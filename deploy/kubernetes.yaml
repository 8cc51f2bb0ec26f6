# Two coordinators, and workers for preemptible nodes. Replace the image and the bucket, and create
# the secret first. See docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: rangesort
spec:
  clusterIP: None
  # A client must reach both coordinators, to find out which one leads.
  publishNotReadyAddresses: true
  selector: {app: rangesort-coordinator}
  ports:
    - {name: rpc, port: 7400}
    - {name: http, port: 7480}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: rangesort-coordinator
spec:
  serviceName: rangesort
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: rangesort-coordinator}
  template:
    metadata:
      labels: {app: rangesort-coordinator}
    spec:
      # Kubernetes would otherwise add RANGESORT_ variables for the service.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: rangesort-coordinator}
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: coordinator
          image: rangesort
          # As a standby, a restarted coordinator does not displace the leader.
          args: [coordinator, --standby, --state, "s3://freight/state",
                 --listen, "0.0.0.0:7400", --http, "0.0.0.0:7480",
                 --http-token-file, /etc/rangesort/token]
          env:
            - {name: RANGESORT_SECRET_FILE, value: /etc/rangesort/secret}
          envFrom:
            - secretRef: {name: rangesort-store, optional: true}
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
          # It also fails while the store does, which a restart would not mend.
          readinessProbe:
            httpGet: {path: /healthz, port: 7480}
          volumeMounts:
            - {name: secret, mountPath: /etc/rangesort, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: rangesort, defaultMode: 0440}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: rangesort-worker
spec:
  replicas: 16
  selector:
    matchLabels: {app: rangesort-worker}
  template:
    metadata:
      labels: {app: rangesort-worker}
    spec:
      enableServiceLinks: false
      # Keep it within the notice of a preemption, and above --drain-on-sigterm.
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: worker
          image: rangesort
          args: [worker, --name, "$(POD_NAME)", --drain-on-sigterm, 110s, --coordinator,
                 "rangesort-coordinator-0.rangesort:7400,rangesort-coordinator-1.rangesort:7400",
                 --listen, "0.0.0.0:7401", --http, "0.0.0.0:7481",
                 --scratch, /scratch, --scratch-limit, 400GiB, --memory, 12GiB, --threads, "8"]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: RANGESORT_SECRET_FILE, value: /etc/rangesort/secret}
          envFrom:
            - secretRef: {name: rangesort-store, optional: true}
          resources:
            requests: {cpu: 8, memory: 16Gi, ephemeral-storage: 401Gi}
            limits: {memory: 16Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
          # The scheduler already avoids a slow disk, so only one that hangs restarts the worker.
          livenessProbe:
            httpGet: {path: /healthz, port: 7481}
            periodSeconds: 10
            failureThreshold: 30
          volumeMounts:
            - {name: scratch, mountPath: /scratch}
            - {name: secret, mountPath: /etc/rangesort, readOnly: true}
      volumes:
        - name: scratch
          emptyDir: {}
        - name: secret
          secret: {secretName: rangesort, defaultMode: 0440}
