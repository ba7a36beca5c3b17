apiVersion: v2
name: tidewater
description: A distributed vector database that stays fresh and fast under churn
version: 0.1.0
