# From the repository's root: docker build --file examples/kubernetes/Dockerfile --tag burstmesh .
FROM python:3.11 AS build
COPY . /source
RUN pip wheel --wheel-dir /wheels /source

FROM python:3.11-slim
RUN --mount=from=build,source=/wheels,target=/wheels pip install --no-cache-dir /wheels/*.whl
USER 65534
ENTRYPOINT ["burstmesh"]
