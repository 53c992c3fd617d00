# Two workers of the archive, for the cluster of statefulset.yaml. Replace the URL, and create their secrets:
#
#   kubectl create secret generic ringkv-operator --from-file=secrets/operator.pem
#   kubectl create secret generic ringkv-bucket --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
apiVersion: apps/v1
kind: Deployment
metadata:
  name: ringkv-archive
spec:
  replicas: 2
  selector:
    matchLabels: {app: ringkv-archive}
  template:
    metadata:
      labels: {app: ringkv-archive}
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
            matchLabels: {app: ringkv-archive}
      containers:
        - name: worker
          # Replace with the image built from deploy/Containerfile, in your registry.
          image: localhost/ringkv:latest
          imagePullPolicy: IfNotPresent
          envFrom:
            - secretRef: {name: ringkv-bucket}
          args:
            - archive
            - run
            - s3://backups/prod
            - --cluster=ringkv-0.ringkv:7000,ringkv-1.ringkv:7000,ringkv-2.ringkv:7000
            - --credentials=/etc/ringkv/operator.pem
            - --http=:7082
            - --log-format=json
          ports:
            - {name: https, containerPort: 7082}
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/ringkv, readOnly: true}
      volumes:
        - name: credentials
          # Mode 0440: ringkv refuses a credential that other users can read.
          secret: {secretName: ringkv-operator, defaultMode: 288}
