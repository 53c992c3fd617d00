# Six relays, two in each availability zone, for the cluster of statefulset.yaml. Create their secret:
#
#   kubectl create secret generic ringkv-relay --from-file=secrets/relay.pem
#
# Give each client all of ringkv-relay-0.ringkv-relay:7100 to ringkv-relay-5.ringkv-relay:7100, and its zone as RINGKV_RACK.
apiVersion: v1
kind: Service
metadata:
  name: ringkv-relay
spec:
  clusterIP: None
  # A client asks a relay whether it is ready.
  publishNotReadyAddresses: true
  selector: {app: ringkv-relay}
  ports:
    - {name: relay, port: 7100}
    - {name: https, port: 7180}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ringkv-relay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: ringkv-relay}
---
# A relay has no disk. It is in a StatefulSet for its stable name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringkv-relay
spec:
  serviceName: ringkv-relay
  replicas: 6
  podManagementPolicy: Parallel
  # Clients may resolve the name of a restarted relay to its old IP address for 30 s, and then take up to 60 s to return to it.
  minReadySeconds: 100
  selector:
    matchLabels: {app: ringkv-relay}
  template:
    metadata:
      labels: {app: ringkv-relay}
    spec:
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: ringkv-relay}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: ringkv-relay}
      containers:
        - name: relay
          # Replace with the image built from deploy/Containerfile, in your registry.
          image: localhost/ringkv:latest
          imagePullPolicy: IfNotPresent
          env:
            # Kubernetes copies this label from the machine to the pod.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          args:
            - relay
            - --cluster=ringkv-0.ringkv:7000,ringkv-1.ringkv:7000,ringkv-2.ringkv:7000
            - --credentials=/etc/ringkv/relay.pem
            - --listen=:7100
            - --http=:7180
            - --rack=$(ZONE)
            - --log-format=json
          ports:
            - {name: relay, containerPort: 7100}
            - {name: https, containerPort: 7180}
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: "1500m", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ringkv, readOnly: true}
      volumes:
        - name: credentials
          # Mode 0440: ringkv refuses a credential that other users can read.
          secret: {secretName: ringkv-relay, defaultMode: 288}
