AWSTemplateFormatVersion: "2010-09-09"
Description: >-
  Mayfly's worker function, and what it and the servers need to reach each other. The records
  are on the servers' disks, unless DynamoPrefixList is given.
  See docs/operate/aws.md. This template has never been deployed.

Parameters:
  CodeBucket:
    Type: String
    Description: The bucket that holds mayfly-lambda.zip.
  CodeKey:
    Type: String
    Default: mayfly-lambda.zip
  Vpc:
    Type: AWS::EC2::VPC::Id
  Subnets:
    Type: List<AWS::EC2::Subnet::Id>
    Description: Where workers run. They need no way to the internet.
  # A table spares you the shards' disks. It is off because it costs over ten times as much under load, and is
  # slower. It may suit a cluster with few writes. See journal/decisions/dynamodb.md.
  DynamoPrefixList:
    Type: String
    Default: ""
    Description: To keep the records in DynamoDB, the id of the managed prefix list com.amazonaws.REGION.dynamodb.
  S3PrefixList:
    Type: String
    Default: ""
    Description: With that, the id of com.amazonaws.REGION.s3.
  RestoredTable:
    Type: String
    Default: ""
    Description: The name of a table that has been restored from a backup, to use in place of the stack's own.
  RestoredBucket:
    Type: String
    Default: ""
    Description: With that, the name of its bucket, if it is not the stack's own.
  MemorySize:
    Type: Number
    Default: 512
    MinValue: 128
    Description: MB for each worker. Lambda gives CPU in proportion.
  Concurrency:
    Type: Number
    Default: 150
    Description: Five for each crew, the catalog's included, and a third more for handovers.

Rules:
  BothPrefixLists:
    Assertions:
      - AssertDescription: Give both DynamoPrefixList and S3PrefixList, or neither.
        Assert: !Or
          - !And [!Equals [!Ref DynamoPrefixList, ""], !Equals [!Ref S3PrefixList, ""]]
          - !And [!Not [!Equals [!Ref DynamoPrefixList, ""]], !Not [!Equals [!Ref S3PrefixList, ""]]]

Conditions:
  OnDisks: !Equals [!Ref DynamoPrefixList, ""]
  OnDynamo: !Not [!Condition OnDisks]
  HasRestoredTable: !Not [!Equals [!Ref RestoredTable, ""]]
  HasRestoredBucket: !Not [!Equals [!Ref RestoredBucket, ""]]

Resources:
  Table:
    Type: AWS::DynamoDB::Table
    Condition: OnDynamo
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties:
      BillingMode: PAY_PER_REQUEST
      DeletionProtectionEnabled: true
      PointInTimeRecoverySpecification: {PointInTimeRecoveryEnabled: true}
      AttributeDefinitions:
        - {AttributeName: pk, AttributeType: S}
        - {AttributeName: sk, AttributeType: S}
      KeySchema:
        - {AttributeName: pk, KeyType: HASH}
        - {AttributeName: sk, KeyType: RANGE}

  Bucket:
    Type: AWS::S3::Bucket
    Condition: OnDynamo
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties:
      PublicAccessBlockConfiguration:
        {BlockPublicAcls: true, BlockPublicPolicy: true, IgnorePublicAcls: true, RestrictPublicBuckets: true}
      # A restored table refers to objects that have since been swept, so they
      # are kept as long as the table's own history.
      VersioningConfiguration: {Status: Enabled}
      LifecycleConfiguration:
        Rules:
          - Status: Enabled
            NoncurrentVersionExpiration: {NoncurrentDays: 35}
            ExpiredObjectDeleteMarker: true

  Logs:
    Type: AWS::Logs::LogGroup
    Properties:
      RetentionInDays: 14

  StoreAccess:
    Type: AWS::IAM::ManagedPolicy
    Condition: OnDynamo
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          # A test in store/dynamo holds these to the calls that the store makes.
          - Effect: Allow
            Action:
              - dynamodb:DeleteItem
              - dynamodb:DescribeTable
              - dynamodb:GetItem
              - dynamodb:PutItem
              - dynamodb:Query
              - dynamodb:Scan
              - dynamodb:UpdateItem
            Resource: !If
              - HasRestoredTable
              - !Sub arn:${AWS::Partition}:dynamodb:${AWS::Region}:${AWS::AccountId}:table/${RestoredTable}
              - !GetAtt Table.Arn
          - Effect: Allow
            Action: [s3:DeleteObject, s3:GetObject, s3:PutObject]
            Resource: !If [HasRestoredBucket, !Sub "arn:${AWS::Partition}:s3:::${RestoredBucket}/*", !Sub "${Bucket.Arn}/*"]
          - Effect: Allow
            Action: s3:ListBucket
            Resource: !If [HasRestoredBucket, !Sub "arn:${AWS::Partition}:s3:::${RestoredBucket}", !GetAtt Bucket.Arn]

  WorkerRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Principal: {Service: lambda.amazonaws.com}, Action: sts:AssumeRole}
      ManagedPolicyArns: [!If [OnDynamo, !Ref StoreAccess, !Ref "AWS::NoValue"]]
      Policies:
        - PolicyName: worker
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: [logs:CreateLogStream, logs:PutLogEvents]
                Resource: !GetAtt Logs.Arn
              # Lambda needs these to join the VPC. The function's own code is denied them.
              - Effect: Allow
                Action:
                  - ec2:AssignPrivateIpAddresses
                  - ec2:CreateNetworkInterface
                  - ec2:DeleteNetworkInterface
                  - ec2:DescribeNetworkInterfaces
                  - ec2:DescribeSubnets
                  - ec2:UnassignPrivateIpAddresses
                Resource: "*"
              - Effect: Deny
                Action: ec2:*
                Resource: "*"
                Condition:
                  "Null": {lambda:SourceFunctionArn: "false"}

  Worker:
    Type: AWS::Lambda::Function
    Properties:
      Runtime: provided.al2023
      Architectures: [arm64]
      Handler: bootstrap
      Code: {S3Bucket: !Ref CodeBucket, S3Key: !Ref CodeKey}
      Role: !GetAtt WorkerRole.Arn
      Timeout: 600 # the default --lifetime
      MemorySize: !Ref MemorySize
      ReservedConcurrentExecutions: !Ref Concurrency
      LoggingConfig: {LogGroup: !Ref Logs, LogFormat: JSON, ApplicationLogLevel: WARN}
      VpcConfig: {SubnetIds: !Ref Subnets, SecurityGroupIds: [!Ref Workers]}
      Environment: !If
        - OnDynamo
        - Variables:
            MAYFLY_STORE: !Sub
              - dynamodb://${Name}?bucket=${Objects}
              - Name: !If [HasRestoredTable, !Ref RestoredTable, !Ref Table]
                Objects: !If [HasRestoredBucket, !Ref RestoredBucket, !Ref Bucket]
        - !Ref AWS::NoValue

  # The keeper replaces a worker in seconds. A launch that Lambda repeated minutes
  # later would only lose its bid.
  NoRetries:
    Type: AWS::Lambda::EventInvokeConfig
    Properties:
      FunctionName: !Ref Worker
      Qualifier: $LATEST
      MaximumRetryAttempts: 0
      MaximumEventAgeInSeconds: 60

  # Servers invoke workers. On DynamoDB they also stamp the table, give each new route its first
  # records, and keep copies of the list of routes.
  ServerRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Principal: {Service: ec2.amazonaws.com}, Action: sts:AssumeRole}
      ManagedPolicyArns: [!If [OnDynamo, !Ref StoreAccess, !Ref "AWS::NoValue"]]
      Policies:
        - PolicyName: server
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: lambda:InvokeFunction
                Resource: !GetAtt Worker.Arn

  ServerProfile:
    Type: AWS::IAM::InstanceProfile
    Properties:
      Roles: [!Ref ServerRole]

  # The ports below go with the default --base-port and --listen. A test in deploy
  # holds them, and the other numbers here, to the program's defaults.
  Servers:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: Mayfly servers
      VpcId: !Ref Vpc

  Workers:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: Mayfly workers, which accept nothing
      VpcId: !Ref Vpc
      SecurityGroupEgress:
        - {Description: mailboxes, IpProtocol: tcp, FromPort: 12400, ToPort: 12499, DestinationSecurityGroupId: !Ref Servers}
        - !If
          - OnDynamo
          - {Description: DynamoDB, IpProtocol: tcp, FromPort: 443, ToPort: 443, DestinationPrefixListId: !Ref DynamoPrefixList}
          - {Description: shards, IpProtocol: tcp, FromPort: 12200, ToPort: 12299, DestinationSecurityGroupId: !Ref Servers}
        - !If
          - OnDynamo
          - {Description: S3, IpProtocol: tcp, FromPort: 443, ToPort: 443, DestinationPrefixListId: !Ref S3PrefixList}
          - !Ref AWS::NoValue

  MailFromWorkers:
    Type: AWS::EC2::SecurityGroupIngress
    Properties: {GroupId: !Ref Servers, IpProtocol: tcp, FromPort: 12400, ToPort: 12499, SourceSecurityGroupId: !Ref Workers}

  RecordsFromWorkers:
    Type: AWS::EC2::SecurityGroupIngress
    Condition: OnDisks
    Properties: {GroupId: !Ref Servers, IpProtocol: tcp, FromPort: 12200, ToPort: 12299, SourceSecurityGroupId: !Ref Workers}

  ServersAmongThemselves:
    Type: AWS::EC2::SecurityGroupIngress
    Properties: {GroupId: !Ref Servers, IpProtocol: tcp, FromPort: 12000, ToPort: 13199, SourceSecurityGroupId: !Ref Servers}

  QuestionsAmongServers:
    Type: AWS::EC2::SecurityGroupIngress
    Properties: {GroupId: !Ref Servers, IpProtocol: udp, FromPort: 12000, ToPort: 12000, SourceSecurityGroupId: !Ref Servers}

  # The live page of a machine with no gateway reads seat maps through another machine's.
  BookingsFromServers:
    Type: AWS::EC2::SecurityGroupIngress
    Properties: {GroupId: !Ref Servers, IpProtocol: tcp, FromPort: 8080, ToPort: 8080, SourceSecurityGroupId: !Ref Servers}

Outputs:
  Store:
    Condition: OnDynamo
    Description: The setting store.
    Value: !Sub
      - dynamodb://${Name}?bucket=${Objects}
      - Name: !If [HasRestoredTable, !Ref RestoredTable, !Ref Table]
        Objects: !If [HasRestoredBucket, !Ref RestoredBucket, !Ref Bucket]
  Function:
    Description: The setting lambda.
    Value: !Ref Worker
  ServerProfile:
    Description: The instance profile for the machines that run `mayfly up`.
    Value: !Ref ServerProfile
  ServerSecurityGroup:
    Description: Their security group. Let your clients in to port 8080, and your operators to 8081.
    Value: !Ref Servers
